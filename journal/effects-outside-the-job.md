# Effects outside the job

## The problem

A rollback cannot take a datagram back, and [the replay sent it again with no word](bugs/a-rollback-repeats-a-datagram-with-no-word.md). An earlier fix counted `sendto` and was undone: a job with a metric at each step
had no rollback left. Only the user knows whether a repeat matters, so both were wrong for somebody.

## The rule

A send to a name service or the system's log may be repeated. Any other rules a rollback out until the next snapshot, unless `--may-repeat` names it.

Keepers report every address, and only the console applies the allowances. So `set --may-repeat` covers what was sent before it, and the warning can be acted on before a loss. The price is one round trip to the console for
each address, rank and snapshot: the first send waits until it is recorded, since its node may die straight after. Past 256 addresses for a rank, or 4,096 for the job, the rest count as one that only `all` covers.

## Seeing sends

The library sends datagrams itself, for doorbells and direct sessions, and those must not wake the keeper.

| Option | Verdict |
|---|---|
| Count the `socket` or `connect` of a datagram socket | No hot path, but `socket` has no address, and the C library connects one just to learn a route |
| Let the library's descriptors pass by number | The filter is for life, and the numbers change with each move. Commands inherit the filter too |
| The mark in the sixth register, as for file calls | `sendto` has six arguments |
| A flag that no protocol reads, `MSG_RST` | Chosen |

`quinn_udp` takes no flags, so direct sessions now send with `sendto` and the socket's own segment size. They keep its fall-back for a network card that cannot segment, which no test here reaches. The speed was not measured.

The call that hands the filter's listener to the keeper is a `sendmsg`, so it needs the flag too: nobody could answer for it yet.

A stream counts at its `connect`, since no rank has a socket open at a snapshot. For the same reason a client that keeps its socket gets no new snapshot, and needs `--may-repeat` to roll back at all.

The effects of `io_uring` would not be seen, so no watched rank has it, at home or in a cloud.

## What the job takes

A reviewer (a model) had a rank read an outsider's named pipe, and accept a connection. The replay got the next records, and the job succeeded. `read` is not shown, so the call that opens the way counts: `accept`, the `bind` of a
datagram socket, and the `open` of a named pipe. The library's own `bind` carries the mark.

At first we held that a job's own pipes must not count, though their reader often comes first.

| Option | Verdict |
|---|---|
| Count every reader that knows no writer of the rank's | `mkfifo p; gzip <p &` in each step would leave no rollback |
| Hold the reader for a moment | Its writer may come minutes later |
| Trust every pipe that the rank has made | Misses a control pipe |
| Judge a pipe that the rank has made at the reader's next call, and any other at once | Built, and deleted. `open` returns only once there is a writer, and C, Fortran and Python call `fstat` before they read. But it missed a bare `read`, and a pipe that both the rank and an outsider use |
| Count the opens with inotify | Equal events are merged, and the node may die before it has told of one |
| Count every named pipe | Chosen. It is one rule for 140 lines. A job with pipes of its own names their directory in `--may-repeat` |

A port that the kernel chose used to pass too, since the library binds one. The price of counting it is that a client which binds before it sends needs a second allowance, which the warning names.

## Signals

The filter shows each signal but 0 and the one that stops threads. The keeper follows the receiver's parents. One of its own is nobody's business, one of another rank's ties the two, and any other rules a rollback out.
`--may-repeat` does not lift that, since a restored rank has a pid namespace of its own and could not send the signal again.

For the same reason a moved rank got `ESRCH` for a process that lives. Its first node is now asked, and the job is stopped if the pid is in use there. To answer `kill(pid, 0)` with "it lives" would be right nearly always, but the rank may mean a
child that it has forked and reaped, and would then wait for good. To deliver the signal would let a cloud's agent signal home's processes.

`process_vm_readv` has no free argument for a mark, and the library copies large messages with it, so only the C library's function ties.

## Signals from outside

A replay gets the job's signals again, from the log. [One that was sent to a rank's pid](bugs/a-rollback-drops-a-signal-that-was-sent-to-a-rank.md) was in no log, so the rollback undid what its handler had done.
It now counts as an `accept` does, under the address `@signal-N`. Only the last of each pair of options below was built.

| Question | Option | Verdict |
|---|---|---|
| What follows? | Log it, and repeat it to that rank | A new event and format, and a round trip to the registrars in each handler |
| | An irreversible deed | No option could lift it, and the job would not even be kept |
| | A contact | Chosen. A new snapshot follows, a loss before that keeps the job, and `--may-repeat` serves a signal that only asks for a progress line |
| Who hears of it? | The agent, as for `SIGTERM` | The tester's remedy. It misses wrappers and commands, which have no ticket, and the agent does not know when the console has the note |
| | The keeper | Chosen. Every handler of a watched process has the library's wrapper, which makes a `tkill` of thread zero. The filter shows that already, and the call waits for the console |

A moved rank's pid namespace hides all senders outside it, its keeper too. So each signal that the keeper passes on accounts for one in each process, until the rank next stands still.
One of the job's that stays blocked past that counts as an outsider's, and so does one from a neighbour's command that has already ended. Each costs a snapshot.

Slurm signals every process, and `run` passes its own signal on a second later. To note that at once would refuse the requeue after each time limit's warning. So a signal that the keeper has had too, within a second,
is noted only if the job has none within 10 s, or before the next stop. A shutdown's `SIGTERM` reaches the keeper as well, and is left to [its own rule](endings.md).

A loss within those 10 s [dropped the signal](bugs/a-rollback-drops-a-signal-that-slurm-has-just-sent.md), since the doubt died with the keeper. Now the handler waits until the console has it, as `@signal-N?P`,
where P is the rank's position in the job's signals. It bars a rollback unless the log has signal N from P on, which the replay then gets. The first plan gave the console a time for each contact.
A position needs no clock and no new record, and means the same to `resume`. A kept job voids the signals that ended it, so the log now keeps their numbers, negated. The price: if the node is lost,
a like signal to `run` between the loss and the rollback excuses the first, and the two are one.

### Signals that nobody sees

A `signalfd` is emptied by `read`, and a static command has no wrapper. Only the last option was built.

| Option | Verdict |
|---|---|
| Wrap `read` | It is in every program's reads, and misses `fread` and raw calls. A filter cannot tell a descriptor's kind |
| Show `rt_sigreturn` | The handler has acted by then, may never return, and its frame names no sender without `SA_SIGINFO` |
| Trace static commands | Exact, but they could then be neither debugged nor held by the keeper's other tracers |
| Show `rt_sigaction` | Every command would pay, and it misses `sigwait` |
| Count the means as a contact | Chosen. The filter shows `signalfd`, and the keeper looks through the rank's descriptors after each stop. At each watched call of a static program it reads `SigCgt` and `SigBlk` |

Signals of children, faults and job control are exempt, so launchers that wait for a child keep their rollbacks. [Alarms were too](bugs/a-rollback-drops-an-outsiders-alarm-that-a-signalfd-took.md), at first. A Go tool sets every handler, and so costs a snapshot.
A `signalfd` outlasts snapshots, so none is taken for its sake, and `run` names the option at once.

### Handlers with no wrapper

Four cases had been left by reading, and all showed. [Two are fixed](bugs/a-rollback-drops-a-signal-whose-handler-has-no-wrapper.md): a handler that a dynamic program sets by a raw call or with no library, and a static command that makes no watched call while it has its handler.

| Option | Verdict |
|---|---|
| Stand in for `syscall` | It misses the instruction, and commands with no library |
| Show `exit_group`, and read `SigCgt` then | The C library crashes if that call fails, as it would with no keeper |
| The wrapper marks its actions with a flag | The kernel drops the flag, so `system` would put an unmarked one back |
| Show `rt_sigaction` after all | Chosen, but only with a new action for a signal that is not exempt |

With no library, the handler counts as `@static-signals`. With it, a handler counts as `@raw-signals` if it is not the library's and the call is not the C library's: a constructor may set one through that before the wrapper is ready.
It counts again after each stop for as long as it is set.

[A wait with no wrapper](bugs/a-rollback-drops-a-signal-that-a-wait-with-no-wrapper-took.md) counts in the same way, since the filter now shows `rt_sigtimedwait`.
A wrong guess, from reading: that a raw handler was missed if it was set before its rank was watched. The watch begins by setting every handler again through the wrapper, and a script's case for it passed with no change.

**Left:** [an outsider that asks for something by an exempt signal](bugs/a-rollback-drops-an-outsiders-alarm-that-a-signalfd-took.md#what-is-still-exempt), and [a rank that 6ecf0dcb has kept](bugs/a-rollback-drops-a-signal-to-a-rank-that-the-last-release-kept.md).

A tester (a model) looked for false bars, and found none. Python with numpy, `faulthandler` and `multiprocessing` set handlers by five functions of the C library, and ran gzip, xz, tar, Perl, bash with traps, a Fortran program with OpenMP, and Java.
It did so at home, after a rollback and in a cloud, and outlived the loss of its home node and of its cloud node. A rank that had moved to a node with another C library's file did too. A static Go tool cost one snapshot, as meant. Julia was not tried.

These are seconds, in three alternate runs of development builds at load averages of about 100, so only the last row is clear of the noise.

| Work | 6ecf0dcb, with snapshots | Now, with snapshots | Now, with none |
|---|---|---|---|
| 200 turns of a pipeline and a command in bash | 1.9 to 5.1 | 3.9 to 4.7 | 1.5 to 1.8 |
| 500 subshells | 0.3 to 1.5 | 0.9 to 1.8 | 0.3 to 0.8 |
| 5,000 handlers set by Python | 0.04 to 0.09 | 0.29 to 0.42 | 0.04 to 0.08 |

So a handler costs about 60 µs to set, and nothing at home with no snapshots.

A tester (a model) looked for jobs that alarms and waits now keep needlessly, and found none in three runs, each with a move to a cloud and a loss. They had threads in `sigwait` and `sigtimedwait`, a `SIGEV_THREAD` timer,
OpenMP, Python's `setitimer`, gfortran with and without `-pg`, `timeout`, `flock -w`, `read -t`, Perl's `alarm`, `bwrap`, and plain commands under `env -i`.

## Slurm's signals

Slurm signals every process of a step, and `run` passes its own signal on for the sake of ranks in clouds. So a rank in the allocation has two paths.

| Single path | Why not |
|---|---|
| Only Slurm's, for ranks in the allocation | A signal to the batch script alone reaches `run` and no rank, and `run` cannot tell which kind it has had |
| Only `run`'s | Nothing can keep Slurm's from a process in the step's control group, and ranks outside it would escape its limits and accounting |
| Drop the second in the rank | The library would have to own the program's handlers, and could not tell a repeat from a second signal |

So the contract is at least once. The keeper still drops the echo when Slurm's signal comes first, which is the usual case.

### Why no rule is exact

This was reasoned, and nothing was built. Take two histories, for a rank on any node but the first.

| | At 0 s | At 3 s | The rank is owed |
|---|---|---|---|
| A | One `scancel --signal` reaches `run` | It reaches the slow node's rank and keeper | One signal |
| B | One signal is sent to `run` alone | Another is sent to that node's step alone | Two |

Slurm's signals are plain `kill`s, with no number or time, so `run`, the keeper and the rank see the same in both. The strict script is that very sequence. Whatever gives one signal in A loses one in B, and a lost warning costs a checkpoint.
Nor can the first delivery wait for the second: a signal to `run` alone has none, and no wait tells that from a slow node.

Even at that price, the second can be dropped only inside the rank, since the kernel has delivered it before any of our processes knows. A program that reads a `signalfd`, and a static wrapper, run none of our code for it.

Two changes would make it rarer, and neither ends it.

| Change | Gains | Costs |
|---|---|---|
| The library's wrapper of a handler drops an outsider's signal for 10 s after the keeper's | The strict script would pass, for programs with handlers | B loses its second signal. The keeper must also learn of each drop, or it takes `run`'s copy of a true second signal for an echo, and loses that too |
| `batch` says when a signal came through the first node's step, and keepers then wait 10 s for their own | Twice only if a node is over 10 s late, under `slurm.sbatch` | A rank that has just moved home gets its warning 10 s late, of a default `KillWait` of 30 s. The log's event needs another field |

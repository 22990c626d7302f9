# What a pause keeps

## The problem

A stop should look like a pause. Testers (models) showed that it changed timers' signals, kept a socket's time-out from ever coming, and lost a signal that came during a move.

## Timers

Only its receiver can read a pending signal, and only by taking it. The copy that was queued again belonged to no timer. So the kernel merged it with its like, counted no overruns in it, and kept it when the timer was set anew.

Now the thread sets the timer for its first missed expiry, which it works out from the overruns and the next one. The kernel then does all three. The timer fires at the next interrupt, so the thread
waits until `timer_gettime` shows that, and the queue keeps its order. A periodic timer's phase slips by the time between two readings, about a microsecond at each stop that finds its signal pending.

The first version read `/proc/self/timers` for each signal. With 4,000 timers, a script that takes 6 s had not ended after two minutes. It is now read once for each queue.

Two cases still get a plain copy: a periodic timer on processor time, which has no past in a new copy, and a signal that has outlasted its timer's setting, as it can before Linux 6.13.

## A socket's time-out

| Option | Verdict |
|---|---|
| End the call at the first stop after its deadline | With snapshots every 2.9 s, 3 s would become almost 9 |
| Shorten the socket's time-out, and set it back | Other threads and processes use the same socket |
| **Go on as a `poll` until the deadline, and then make the call** (built) | If another thread takes the data first, the call waits its whole time, or until the next stop |

The tracer reads the time-out through `pidfd_getfd`, and only for a call that has given `EINTR` itself. It first makes sure that the descriptor is a socket, since closing a file's copy would end the rank's record locks.

The test first ran all 16 of its waits after a `SIGSTOP` too, and failed. The kernel itself ends nine of them there.

## A timerfd that is due

The older test of event loops hung once in eight runs on a crowded machine. Between a timerfd's due time and its interrupt, `timerfd_gettime` gives zero, as for a stopped one, and the count has not risen. The new copy's timer
then never fired. A small program that reads as the stop did met that moment 26 times in 48,000.

Nothing else shows whether it runs, so the stop reads it again. A pause alone was [too short for a starved virtual processor](bugs/a-move-stops-a-timerfd-whose-processor-is-late.md). A processor fires its timers in order, so the stop first sleeps
once on each that it may use. That took 50 to 80 ms for 32 at a load of 50. For any others it then pauses 5 ms, or 250 ms for a periodic timer. A process with stopped timers pays both at each stop, however many it has.
With 200 timers the test failed in 11 of 12 runs before, and in none of 24 after.
Its first version never read them, and passed: the kernel does not run an unread timerfd again.

## Signals during a move

Pending signals are noted before the image crosses, which can take minutes. A job script's `kill -USR1` in that time died with the old copy.

| Option | Verdict |
|---|---|
| Refuse the move if one has come | It leaves the time from this node's vote to the decision, while other nodes still send |
| Keep the noted signals out of the queue, so that all in it are late | A rank that stays would get them behind the later ones |
| Read the mask in `/proc` | It has no counts, no values, and cannot tell a timer's signal, which the new copy makes for itself |
| **The keeper reads the queue by `ptrace` just before it kills** (built) | A noted signal has a mark in a word of its `siginfo` that `kill` and `sigqueue` leave unused |

The source's agent hands them to the target's, and reports the old copy's exit only then. So the node is not given back before. The target takes them once, and only from the node that had the rank.
A signal that the keeper has had too stays behind: it is Slurm's, which `run` passes on, or a shutdown's `SIGTERM`. A move with no late signal costs one reading of `/proc` for each process.

Still lost are a signal in the moment between that reading and the kill, one for a single thread, `SIGURG`, and any that came after the snapshot to which a job rolls back.

## Left as they are

Neither was built. After a rollback a relative wait goes on for the time that it had left. Counting the snapshot's age would make a `poll` for a helper time out before that helper has run again, where it now only ends late, as POSIX allows.
An edge-triggered watch fires once more. Only taking an epoll's events shows which are due, and a mistake in putting them back would turn a spare edge, which Linux allows, into a lost one.

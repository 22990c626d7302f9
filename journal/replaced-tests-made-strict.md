# Strictness that was put back, and more replaced tests

By a tester and a reviewer (both models) that wrote none of the tests that they judge. Their own changes below have had no second reader.

## Checks that had been eased

| Check | Now |
|---|---|
| `independent/judge/endings.py`, a lost node | A failure that names a struck node as lost or incomplete allows only 1, or 143 after a cancel. Merely naming that node no longer excuses an elastic job's 1. Two forgeries show both |
| `files/waits.rs` | `O_EXCL`, renames, removals, mappings and reopened inputs are bounded again. The old bound of 40 waits went with the leases: 200 turns now wait 1,110, 405 and 202 times, and one more wait in each turn fails |
| The independent check's `--defaults` | In CI. A signal ends its job, since a new order file is a changed input. It found [a leaping clock](bugs/a-restored-ranks-clock-leaps-by-another-ranks-head-start.md), and [a replay that never caught up](bugs/a-task-that-another-rank-takes-keeps-a-replay-behind.md). Its ranks cannot be told to linger, so fewer sends fall into its cuts |
| The model of a long move | Any fault excused a failed job once holders had been let go. Now only the loss of the disk with an image's last copy does. That may come just before the settlement, unseen by the leader: a first try, which excused only later losses, failed so |
| Two lock scripts | A silent wait is wrong, where it was "could not try" |
| Mapped files that need `--feed` | They still do, by the rule. A twin without the feed demands the stop, status 75 and an untouched file |
| Three workloads of `the_ordinary_day_of_a_model_stops_nothing` | They still stop a rollback, and rightly: `cat` calls `fstat`, whose answer each changes. All three now demand that stop |
| The timing of two tests of temporary files | Both fail with their old timing, so they stay. [The bug](bugs/removing-an-input-just-after-its-last-use-stops-a-moved-rank.md) is fixed for an input that `close` closes. These two use a file that an exit closes and a rank's own file, which still count as used for two seconds |
| `cut_during`, 24 s for 12 | Not restored. With 12 s, at a load near 180 on 32 cores, the move gave up before the phase that the cut aims at. That limit measures speed |
| `tests/nuopc/run`, one cloud for two | Not restored, and not tried |

## One check that was too strict

`a_synchronous_send_waits_for_its_receive` lets a completed send come back if the leaver's open receive held it, which the leaver records as it exits. The driver once killed a leaver before that.
A leaver with no record of its exit is now allowed as many such messages as it has open receives, four. For all others the rule is unchanged.

## Verdicts, from reading

| Test | Verdict | Why |
|---|---|---|
| `resume-writes-into-another-runs-output` | As strict | A disk of its own only makes the reuse of a number certain |
| `restoring-the-registrars-backup-after-an-outage...` | As strict | Its feed covers only the flag that ends it. The resumed job must still succeed |
| `the_endings_in_an_old_log_keep_their_meaning` | As strict | Format 7 is what an upgraded job has. It also passed when tried with each of 0 to 7 |
| Restarted relays of the bench and the simulator keep the nodes that they know | As strict in their checks | Real ones do too. A relay that knows no node is left to `witnesses.rs` and the labs |
| `batch/record.rs` | As strict | Calls with equal arguments must give `Begun`. `Finished` is now a refusal, and names which one. The deleted test said when a call may be passed over, and none is |
| `a-call-that-is-passed-over-costs-a-finished-month-its-results` | As strict | Only a wait changed. As before, it compares no results after a refusal, though the script's own redirection empties `printed.1` |
| `a-job-is-lost-at-some-stage-of-an-allocation` | Stricter | It has no feed |
| The simulator's `--offers` | Stricter | No check changed, and two more paths must be reached. Old seeds give other runs |
| The simulator's `timelines.rs` | As strict | The new excuse needs that very snapshot on the shelf |
| Three scripts on jobs that the last release kept | As strict | Their checks are the same. `scripts/faults` runs them, and CI does not |
| `a-late-error-costs-a-call-its-result` | Stricter | Two exact counts replace one |
| The mover's `events.c` | Stricter on timers | With namespaces nothing is eased. Without them it no longer stops between `getpid` and its use, where a new pid is a stated limit |
| The mover's `states.rs` | As strict | It only finds the copy in another way |
| `open-overflows-a-small-threads-stack` | Stricter | Less stack, and more calls |
| The rollbacks' `job.rs` and `outsiders.rs` | Stricter | The old seeds draw as before, and 20 are new |
| `a-dropped-ssh-session...`, `a-cut-makes-a-python-leaver-drop...` | As strict | A wait that must end, and a variable of the set-up |
| `a_spawn_outlives_the_node_that_was_to_start_its_children` | As strict, with its new twin | It no longer demands a rollback, which a slow spawn rightly avoids. The twin does |
| `phases.rs` and `endings.py`, a killed leaver | Was weaker | The old demand for 0 was the bug. Both now demand a failure if the leaver's own record has no end and no epoch told the survivors, and that its leave is not done. Two forgeries show it |
| `a-rollback-repeats-a-datagram-with-no-word` | As strict | It demanded that any bytes to ports 53 and 514 may be repeated, which was the bug. Only those bytes changed, and `a-replay-repeats-whatever-goes-to-a-name-services-port` demands that others count |
| The simulated rank collects after it transmits | As strict | The same completions meet the same checks, at the moment when they come. Old seeds may give other runs |
| The simulated agent's faster clock | As strict | The real follower has that clock, under the same condition and with the same period. No check or limit changed |
| The simulator restores no rank of a doomed job | As strict in its checks | The rule is written once in the agent and once in the simulated node. So no test would fail if the agent lost it |
| The simulator's excuses for a resumed job's own directory | As strict | Both need a snapshot that only `resume` makes, which no old run had. A run now fails if such a directory cannot be resumed |
| The simulator's three tries after a full disk | Was weaker | A resumed job inherits its origin's rollbacks, and they counted as tries. Only its own do now |
| `deferred_datagrams_connect_a_node_only_to_its_row_and_column` | Was weaker | Its new urgent frames could have earned the eight connections that deferred ones must. It now counts before them too, and so is stricter |
| `abandoning-a-cloud-drops-output-in-the-middle-of-a-ranks-stream` | As strict | Its new wait follows the last fault, and nothing takes a spliced line or a marker out of that pipe. It avoids only a true marker, for a rank that is told to finish before its replay has caught up |
| `a-scripts-change-in-a-hosts-temporary-directory-goes-unseen`, as eefbf67c changed it | As strict | One row demanded a refused move home, which was a bug. Of its two successors, one still demands the stop of a rank that is away. The other fails on a refusal, a harmed file or old bytes. Only a written file still shows the stop after a refused move. Neither version has a symbolic link or a `resume`, where the fix did harm |
| `outcomes_are_true`, the moves of a standing offer | Was weaker than it need be | The old demand for a command was wrong, since an offer replaces nodes by itself. A refused command's epoch still fails, as `run` does not announce it. At first any earlier `grow` excused an announced move, even into a cloud whose offer a `shrink` had ended. It no longer does, and that change has had no second reader. The announced nodes are not compared with the epoch's, and no forgery tries the excuse |
| [A PID namespace for each bug's script](process-numbers-of-scripts.md) | As strict | Statuses pass through unchanged, and a script still sees all its own processes. Its leftovers are killed only after its verdict. One script's user id still came from `$$`, and so was the same in every checkout. It is now drawn at random |

## Are these bugs?

| Find | Verdict |
|---|---|
| [Counts that differ hang a long broadcast](bugs/counts-that-differ-hang-a-long-broadcast-with-no-error.md) | **A bug.** MPI calls the program erroneous, and demands no error. But Causeway promises one for counts that do not match, with no limit on their size |
| A replay repeats a cloud rank's effects through `io_uring` | **No bug.** A rank that is restored, or has served files, is filtered from its start, and `io_uring_setup` fails under the filter. `a-moved-rank-has-no-asynchronous-io` demands that. It would become one if watched ranks were given `io_uring` |
| After a rollback a relative sleep ends late, and an edge-triggered watch fires once more | **No bug.** The promise is that no wait ends early, and a program must already bear a late wake-up and a spare one |
| A rank that exits with 99 after `MPI_Finalize` waits up to ten minutes for a command that it has left | **No bug.** Neither MPI nor the brief says when a launcher returns. Models use such a status to ask for another run, and nothing tells a monitor from [the writer of their restart](bugs/a-rank-that-exits-99-silently-loses-the-restart-that-its-command-writes.md). The wait is bounded and announced, and a failure before `MPI_Finalize` has none |
| [A lost console ends a detached elastic job with a cloud rank](bugs/lost-console-ends-a-detached-elastic-job-with-a-cloud-rank.md) | **A bug, and its fix is only not built.** No rank and no confirmed byte is lost with that node. File servers outlive a restart by storing their replies and letting clients claim their handles and locks again. The two patches that were tried show only that less will not do |
| [Lines that a rollback to home's copy passes](holding-output.md#lines-that-homes-copy-passes) stay printed | **A limit that is chosen, and not forced.** No line can be taken back from a pipe, but a held pipe could be exact if its lines waited for home's copy. That is not built, since they might wait an hour. Such a stream lacks the promised output of an undisturbed run, though with its marker and status 1 it never passes for a success |

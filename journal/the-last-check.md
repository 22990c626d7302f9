# The last check

A model that wrote none of the code made these runs on 10 January 2027. It used debug builds, on 32 cores that others kept at loads of 90 to 280, with two labs at a time, for 45 minutes.
**It found no wrong answer and no loss of data.** It found two lesser faults, and it ran under a quarter of the fault matrix. Every run is here.

The last change to the product is `7dc8cd2f`, and `36f48f6e` adds only documents to that. `19f82f17` and `6f6ae191` lack the last few fixes.

## What is promised, and which record is checked against it

The list was made from the requirements and the manual, and then compared with the checkers' rules.

| Promise | Checked against a record of clients by |
|---|---|
| Each message arrives once and in order. All ranks see the same epochs. A leaver's messages are delivered or returned | The independent check, the soak and the flood |
| A lost relay only delays. Nothing succeeds across a cut. *Done* and *refused* are true, and nothing hangs | The same |
| Reductions follow one tree. A write is seen after a later message. Input, signals, clocks and temporary files follow a rank | The independent check |
| Held output is never withdrawn. A changed input stops a replay. A suspended job resumes. A spare takes a lost node's ranks | The independent check |
| A job ends with an undisturbed run's bits, files and output | The independent check by rules, and the storm by comparison |
| A drained node may be switched off at once, and a wave of notices costs no rollback | **Only the storm**, and in part the flood. Neither the independent check nor the soak drains a node |
| A job outlives losses with the snapshots that it takes by itself | **Only the storm.** The independent check and the flood ask for a snapshot between two losses |
| A detached job's output is whole | **Only the storm** |

No record of clients under load and faults is checked against the following. They are left to tests of their own.

- A standby takes over from a detached job's console, and a job whose `run` is lost is kept.
- `--until`, `--budget` and `--abandon-after` hold, and no machine that a job needs is stopped.
- `watch-spot` acts on a notice. The storm gives the command that it would give.
- `report` gives true times and costs.
- A snapshot survives a third of a cloud. Short of a whole cloud, no run here lost more than two nodes at once.
- A rollback leaves other processes' files alone, and destroys no bytes.
- A failed write ends the job before anything later takes effect, and file locks hold across nodes.
- Most of the times for which a fault is tolerated, and all that is promised of security, Slurm, NFS and containers.

## Two more checkers

Neither is in this repository. Both adapt programs that earlier testers, also models, had written.

- **The storm** runs 32 ranks with no option but a name, and spreads them from 3 home nodes over 16 in two clouds, 40 ms away. They check every message and their memory, and write logs, restart files and MPI-IO.
  It plays eight scenes: waves of notices alone, with a dead relay, with a cut, or with machines that go too soon; a silent loss with notices or with a dead relay; and a `shrink` with a loss or a cut.
  A node is killed as soon as it is called free. In the end 67 files and each rank's output must equal an undisturbed run's. Each run's judge also caught seven of seven forgeries.
- **The flood** has 20 ranks that each offer 10,000 messages a second, 60 ms apart, with a third of them to one rank. For 60 s, nodes, agents, relays and registrars fail, and the job is resized. Waves of `drain` were added to it. Its forgeries were not run again.

## Records of clients

| Run | Seed | Commit | Result |
|---|---|---|---|
| Storm | 8101 | `6f6ae191` | Void and stopped: the driver gave its notices from a directory that cloud nodes lack |
| Storm, output to a file | 8103 | `6f6ae191` | Held: 10 notices, 4 waves, 3 silent losses, 4 dead relays, 2 cuts, 4 rollbacks |
| Storm, output to a pipe | 8202 | `19f82f17` | Held: 12 notices, 5 waves, 3 silent losses, 4 dead relays, 3 cuts, 3 rollbacks |
| Storm, detached | 8205 | `36f48f6e` | Held: 10 notices, 4 waves, 3 silent losses, 5 dead relays, 3 cuts, 4 rollbacks |
| Flood, fixed size | 8302 | `19f82f17` | Held: 13,918,648 messages, 15 epochs, 2 drains, 18 kills and pauses, no cut |
| Flood, elastic | 8304 | `36f48f6e` | Held: 7,940,698 messages, 3 cuts, 23 kills and pauses, 2 dead ranks. It made only 3 epochs, since all three leaves were refused |
| Independent, `bursting`, `--defaults` | 9101 | `19f82f17` | **Failed, by the tester's mistake.** Files steer that kind, and with no feed Causeway rightly stopped a replay whose input had changed |
| Independent, `bursting` | 9108 | `36f48f6e` | **Failed** in its first scene: see below |
| Independent, `bursting`, `--forge` | 9113 | `36f48f6e` | Clean: 60,825 messages, 8 faults, 6 rollbacks, 2 resumes, and 10 of 10 forgeries caught. It was added after 9108 had failed, to reach the other five scenes |
| Independent, `recovering`, `--defaults` | 9102 | `19f82f17` | Clean: one job, 41,462 messages, 20 faults, 7 rollbacks |
| Independent, `drawn`, `--defaults` | 9103 | `36f48f6e` | Clean: two jobs, 58,024 messages, 28 faults, 1,327 messages returned, 711 sent into a cut |
| Independent, `aimed` and `recovering`, `--defaults` | 9104, 9109 | `36f48f6e` | No verdict. Both were stopped in their first job, to leave the machine to the whole suite |
| The soak, 277 s | 9201 | `36f48f6e` | Clean: 10 jobs, 8,755,403 messages, 119 faults, 57 resizes done. No rank was killed |

## What seed 9108 found

Neither fault is mended, and both are among the [known issues](../docs/reference/known-issues.md#without-a-script).

1. **A `grow` that names its nodes is refused if one dies early in the move.** An agent was killed 0.7 s into `grow east-0 east-1 east-2 east-3`. The command said "planning again, since east-0 stopped answering", and then refused because east-0 does not answer.
   The refusal was true, and the job ran on. But the second plan should do without that node, as the scene expects. The driver then waited two minutes for a spare, and called that a hang.
2. **Ranks that keep linking, renaming and removing files were often unable to roll back.** After four of the job's first eight snapshots, `run` warned that a file's old state could not be saved, since "it has the inode number of a removed file that the job had changed".
   A loss before the next snapshot would have stopped the job, and it could not be kept when it was stopped. The job was at home, and fast. The check that says so is also in `6ecf0dcb`. The cause was not traced.

That run's verdict names four more rules. The driver had given up, and removed the temporary directory under a job that still ran. Three of them pass when the finished record is judged again, and the fourth's breaches all follow that removal.
The ranks that were then stopped were each called "a moved rank", though no move had been done.

## The fault matrix

On `6f6ae191`, **64 of its 277 cases ran, and all passed**: 50 of `phases`, 8 of `spawns`, and 2 each of `cuts`, `endings` and `hosts`. They were taken in a shuffled order, one at a time, until the time was up.
The three large cases of `load` were left out of the draw. None ran on the final code.

## Other people's suites

These ran on `6f6ae191`, spread over three domains 1 ms apart. A first start of MPICH's core tests was stopped within a minute, since the tester had copied an old binary.

| Suite | Pass | The others |
|---|---|---|
| MPICH's core tests | 448 of 451 | `cartsuball` is known to fail. The tester cancelled `sendflood` after 586 s and `ctxsplit` after 404 s, to free the lab |
| MPICH's `io`, `spawn` and `part` | 29, 28 and 11, which is all | |
| MPICH's `errors` | 71 of 76 | Five known failures |
| MPICH's `f08` | 133 of 135 | `writeshf90` and `iwriteshf90` did not end in 400 s. The usual limit is 1,800 |
| MPICH's `threads` | 61 of 62 | Nor did `multirma` |
| MPICH's `rma` | 160 of 178 | Five were still running when the time was up, and 13 had not begun |
| mpi4py 4.1.1 | 1,998, with 79 skipped and none failed | `test_rma` and `test_rma_nb` were still running |
| NetPIPE's integrity check | Passes | |

The tests that did not end make thousands of dependent round trips, and we take them to have been slow and not hung. None was seen to its end.
A cloud rank's look for an absent file took 17 ms on that machine, and a short mpi4py module took 58 s where it took 1 s at home. That was not compared with an earlier release, or on a quiet machine.

## Second readings, by eye

- `what_has_crossed_does_not_cross_again_after_a_source_is_lost` is as strict as before. It has the same ranks, the same bound and exactly one rollback, and each of its tries must meet the bound. It no longer counts bytes that the link drops, which could hide a second crossing.
  It holds only for small images, as [its own page](moves-by-snapshot.md) says.
- `a-rank-that-only-changes-its-own-temporary-files-is-stopped-after-faults` is as strict with its three jobs at once. It has the same seed, jobs and verdicts.

## What was left out

- The other 213 cases of the matrix, and the soak's hour on four kinds of lab.
- The independent check among 8 nodes a domain, a finished `aimed` job, and a `recovering` job on the final code.
- ScaLAPACK, which had only begun, and the suites for conda, Open MPI, Intel MPI, the other Fortran libraries and moves.
- A release build, an account other than root, and a `grow` that the planner places.

## The whole suite's runs

Other work shared the machine in each. None passed whole.

| Commit | Result | Failures |
|---|---|---|
| `54a9007f` | Stopped after 1,104 tests | Two had a rollback refused, since [a profiler had linked system files](bugs/a-hard-linked-backup-of-a-large-input-stops-a-replay.md) |
| `47f4e74e` | 2,942 passed | [A temporary directory](bugs/a-resumed-rank-is-stopped-for-a-temporary-directory-that-it-has-removed.md), [a starved capture](moves-by-snapshot.md#images-wait-until-a-clouds-ranks-are-captured), and a note that a new bound had silenced. All three were mended |
| `7dc8cd2f` | Stopped after 108 tests | A script whose three jobs outran its time limit, and now run at once. An emulated NFS job that was still being kept after 180 s, at a load near 200 |
| `1eacfe04` | 2,960 passed, in 1,656 s | `a_rollback_across_a_changed_input_keeps_the_job_until_that_is_named_as_a_feed`, which is not mended |

That test expects a rank's look for `GO` to lie after the last snapshot. In the failed run the replay ran the command that follows the look, so a later snapshot seems to have fallen between the two.
Held output can ask for such a snapshot, and one that waits for an earlier command to end stops the rank just there. The rollback was then right, and the job slept as an undisturbed one would. That is by reading: 30 further runs under load all passed.

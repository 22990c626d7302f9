# The long runs after the bug fixes

All ran on 9 January 2027, with debug builds, on 32 cores that others used too. Every run is here, the failed ones too.

| Run | Commit | Load | Result |
|---|---|---|---|
| The fault matrix: the long tests of `cluster` and `faults`, but for the soak | `40c9f99f` | 100 to 250 | 276 of 277. `a_hundred_bursts_leak_nothing` made its bursts, and gave up waiting for `causeway check` |
| The fixed bugs' scripts, each in a PID namespace | `40c9f99f` | 100 to 250 | 1,090 of 1,096. Five on emulated NFS machines failed: the emulator crashed once, three got no snapshot, and one ran out of time. So did `abandoning-a-cloud-drops-output-in-the-middle-of-a-ranks-stream`, whose replays grow with each turn |
| The soak, seed 0, 15 minutes | `2310510c` | 60 to 100 | Clean: 49 jobs, 10,051,148 messages, 349 faults |
| The independent check, seeds 0 and 1 | `2a7cea20` | 130 | Void and stopped, since its checkout was in `/tmp`, which is each node's own. One job showed that [a rule was wrong](replaced-tests-made-strict.md) |
| The same, seed 0 | `141b835f` less `5df9b5b5` | 60 to 100 | Three jobs clean. The fourth ended the run: see below |
| The same, seed 1 with `--defaults`, 15 minutes | The same | 60 to 100 | Eight of nine jobs clean, with 432,610 messages, 145 faults and 16 rollbacks in all. One was stopped, which is [a bug](bugs/a-rank-that-only-changes-its-own-temporary-files-is-stopped-after-faults.md) |
| The outside suites | `6dd7cb05` | Up to 220 | 1,079 passed, and the 6 known failures. Stopped before the full mpi4py, ScaLAPACK, conda and move suites |
| The independent check, seed 0 | `6dd7cb05` | | Ten jobs clean |
| The simulator, 40,000 new seeds in each of five modes | `6dd7cb05` | | One failed: with `--keeping --seed 7016019`, a job ends as if its console were lost, after one registrar is wiped and another paused. That was [the check's mistake](simulator.md#a-resume-that-gets-no-answer) |

## A plan that waits for a snapshot which cannot come

The fourth job of seed 0 both writes outside its directories from a cloud and loses nodes. Causeway refuses a snapshot of a job that such a write has failed, and the driver waits for one before its first loss.
It gave up after two minutes. A job that is to lose nodes now makes no such write. None of CI's plans had both, and other jobs still make it.
A second reader (a model) found the change justified, but narrower: no plan now has both such a write and a rollback. Tried by hand, twice, such a job ended at once with status 75, which the judge would not allow.

# Are the replaced tests as strict?

A model read the changes to existing tests from ae3eedaa to 7fa99e65. It ran none of them, and did not look for unlisted changes to unit tests.
It found no changed seed and no longer time limit.

## Weaker

| Test | What is lost | What would restore it |
|---|---|---|
| The coordinator's model check | Once a move has let holders go, any fault, even an earlier one, excuses a failed job | Model the snapshot that a leader takes first |
| `the_ordinary_day_of_a_model_stops_nothing` | Three workloads were eased to pass: `cat` became `read` twice, and `cp -l` became `cp`. An equal copy of a file that `cat` has read now stops a rollback | Tell an `fstat` that matters from one that does not |
| `an_input_that_is_rewritten_after_the_move_stops_the_job`, `ranks_that_share_a_temporary_file_move_together_and_overwrite_no_other` | The timing was changed to pass: a snapshot precedes the script's write, since one within about 2 s of a close now stops the job | Have the keeper learn of a close at once |

## Narrower, because the rule is

These keep their checks, but the product promises less than it did.

| Tests | Change | Is the new stop tested? |
|---|---|---|
| Six on files that home ranks map | They need `--feed` | In the crate |
| `a-jobs-own-named-pipe-rules-out-a-rollback` | It needs `--may-repeat`, so the bug in its name is back by default | Yes |
| `rollback-brings-back-temporary-files-that-another-process-has-deleted` | The removed file is read before the snapshot, not after | Yes |
| The harness, the soak and two more | Stop flags, and one file whose mode changes, are feeds. The harness sets two for every job | Yes |
| The simulator's checks | A suspended job may drop its snapshots, and a rollback may complete a move. New checks judge both | No new stop |
| The unit test of parity | The old codes lose one shard, not two, since the owner stands for one. Wider codes are sampled | No new stop. A lab still loses pairs of nodes |

## As strict, or stricter

- Refusals that became moves (System V, signals, wrappers, children) check the move. Tests that needed any obstacle have another.
- The five deleted stories of unseen inputs are in the main table, which also demands the culprit's name.
- The tests of catching up, archived output and network disks have more rows.
- Two scripts expect status 75 for 1. The Slurm script still demands 8 CPUs.
- `grow --once` asks for the old behaviour. The operator's day pins no epoch, but still counts one recovery.
- `tests/nuopc/run` has a harder model, but one cloud where it had two.

## The independent judge must not allow status 75

Only a job with a snapshot is kept. The jobs that are meant to fail with a node have none, and those that have one must outlive every loss. So 75 there is a failure to recover.

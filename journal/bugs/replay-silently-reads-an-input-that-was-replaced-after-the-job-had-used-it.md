# A replay silently reads an input that was replaced or removed after the job had used it

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `replaced`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A fixed-size job that loses a node ends with the bits and files of an undisturbed run. The old manual's `undo.md` says that another process's changes stay, and that a clash ends the job with the cause. It lists no limit for inputs that were read and closed.
- The tester's cause: the journal records only what the job changes, and an image holds only the inputs that were open at the snapshot. Nothing notes which version of a file the job has read since, so no rollback looks at it (from the manual and the behaviour).
- The tester's idea for a fix: note the identity, size and time of each file of the job's directories that is opened for reading since a snapshot. If one has changed, take a new snapshot, as for the other obstacles, and stop a rollback across that change by the file's name. Steering files that are polled would need the same, or at least a warning that names them.
- Shows: a rank reads `forcing`, the user's feed renames the next day's into its place, and the rank reads that. A cloud node is lost. The replay reads Tuesday's data for Monday too, and the results are "tuesday tuesday" with status 0 and no word on the file. If the user removes or archives an input that the job has finished with, the replay finds it absent.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

The cause is as the tester read it. Each open that can read is a call of its own for the recorder, at home from the filter and for a cloud from the file server. The interval gets a record of the version:
inode, size, time, and the hash of a file of up to 1 MiB. A record that differs from its file is an obstacle. `run` says so, a new snapshot follows, and a rollback across the change stops with the
file's name before it changes anything. Each link on the way has a record too, since `ln -sf` is a usual way to hand over forcing.

A name has at most two records in an interval, the first version and one that differs. The second is for a file that went from one version to another and back, with the job reading both.

Other tests: the four about inputs and versions in `crates/state/undo/tests/rollbacks/inputs.rs`.

## Costs

- An open for reading at home takes the keeper one more `statx` and a read of the notice. The first after a snapshot also walks the path and offers a record, and the first of all ranks hashes a small file.
- Each node tells the console at each snapshot which files its ranks have open or mapped, while they run.
- A polled steering file makes the same calls as this script's forcing. Its edit ends the job if a node is lost in the seconds before the new snapshot. Before, such a job ran on, and acted on the edit at an earlier step.

## Options

| Option | Verdict |
|---|---|
| Keep each version, and give the replay's opens the same ones in turn | Exact, and needs a copy of each input that is edited in place, and a count of each rank's opens that a mount does not have. A link would make the user's `gzip` refuse the file. Not built |
| Pass over a file of which one version was read several times | A guess: forcing is reopened at each step too |
| A record for each version | A file that one rank rewrites and another reads would add one at each step |
| Lines in the writers' ledgers | A rank that only reads would have a ledger, and its loss on NFS would lower the trust in all of them |
| Record at each look-up from a mount, as first designed | Not needed for files: a mount that opens without waiting still sends the open. It is needed for links, whose text a mount keeps |
| Mark Causeway's own opens | A move or snapshot opens the program and the open inputs in a dozen places, one of them `execve`. Unmarked, they would make a rebuilt program stop a rollback to home's copy. So the versions in use at the snapshot are passed over instead |

A first form fenced the reads of an old timeline too, which `a_writer_of_an_old_timeline_is_fenced` showed. A read harms nothing, and goes ahead.

## What is left

A change goes unnoticed if the input lies outside the job's directories, where the console may see other files than the rank does. So it does if the job has since changed or removed the file itself, and for a
version that was open at the snapshot and is opened again. A name that was absent or empty when the job looked is taken for a flag.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.

# A replay silently reads an input that was replaced or removed after the job had used it

- Status: open
- Test: `tests/bugs/rollback/replay-silently-reads-an-input-that-was-replaced-after-the-job-had-used-it`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A fixed-size job that loses a node ends with the bits and files of an undisturbed run. docs/undo.md says that another process's changes stay, and that a clash ends the job with the cause. It lists no limit for inputs that were read and closed.
- The tester's cause: the journal records only what the job changes, and an image holds only the inputs that were open at the snapshot. Nothing notes which version of a file the job has read since, so no rollback looks at it (from the manual and the behaviour).
- The tester's idea for a fix: note the identity, size and time of each file of the job's directories that is opened for reading since a snapshot. If one has changed, take a new snapshot, as for the other obstacles, and stop a rollback across that change by the file's name. Steering files that are polled would need the same, or at least a warning that names them.
- Shows: a rank reads `forcing`, the user's feed renames the next day's into its place, and the rank reads that. A cloud node is lost. The replay reads Tuesday's data for Monday too, and the results are "tuesday tuesday" with status 0 and no word on the file. If the user removes or archives an input that the job has finished with, the replay finds it absent.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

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

## Still open

A fix was designed from the code, and not built. The cause is as the tester read it.

A writer would offer a record for each regular file in the job's directories that it opens without changing it: inode, size and time, with the first offer counting, as for shapes. A merge needs no change for such a key.
At home that takes a new kind of call from the filter's decoder, which gives one `Look` for opens and `stat` alike. For a cloud the console must record at a look-up too, since a mount reopens a file that it knows without asking.
A record whose file differs, and which the job has not changed itself, would be an obstacle: a new snapshot follows, and a rollback across it stops with the file's name.

The trouble is that this script's forcing and a polled steering file make the same calls: read, replaced by the user, read. So an edit of a steering file would end the job if a node went in the next few seconds, or a whole cloud before
home's copy was refreshed, where today it runs on. Two ways out are left to try:

- Pass over a file of which one rank has read the same version several times, with a warning. That is a guess, and a mount would have to count.
- Keep each version that was read, and give the replay's opens the same ones in turn. That is exact, and needs a copy of every input that is edited in place.

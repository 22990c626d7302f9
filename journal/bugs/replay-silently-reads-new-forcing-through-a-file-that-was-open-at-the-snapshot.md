# A replay silently reads new forcing through a file that was open at the snapshot

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `open`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1. The old manual's `undo.md` (Inputs) says that a change to an input stops a rollback across it, and that the snapshot answers for an open one.
- Shows: a rank keeps its forcing open and reads it at each step. After a snapshot it reads Monday's, the feed refreshes the file in place (`cp new forcing`, or `dd conv=notrunc`), and it reads Friday's. A node is lost. The results are "friday friday", with status 0 and no word on the file. It is the same at home and in a cloud, for a file that is open read-only, open for writing too (Fortran) or mapped, and for one of 7 bytes (`BYTES=7`), which the image holds.
- Repeats: 3 of 3; the control (no loss) is right. Ten variants were each wrong once.
- The tester's cause: (read) only an open notes a version, and `inputs::changed` (crates/state/undo/src/inputs.rs) passes over the versions in use at the snapshot. `open_files::missing` compares only name and inode, and the restore reopens the same inode whatever it holds by then.
- The tester's idea for a fix: `open_files::note` has a stamp for each open or mapped file. Treat a changed stamp on the same inode, where the job did not write, as a changed input. A namelist that is open and never read again would want the offset or a read to count.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

The cause is as read, and a small input was on no list at all, since the image holds it. A stopped rank now lists each file that it can read. Its node adds those that are mapped and hold no code,
and the console stamps them. If the same inode has another size or time and the job has not changed it, that is an obstacle: `run` says so, a new snapshot follows, and a rollback across it stops with the name.
A file that was replaced, as by `sed -i` or a linker, is not affected.

Other test: `a_file_that_was_readable_at_the_snapshot_counts_if_another_process_changes_it_in_place`.

It costs the console one look for each such file in a snapshot and in an audit. A namelist that is left open and edited in place counts too, so a node that is lost in the seconds before the new snapshot ends the job.

| Option | Verdict |
|---|---|
| Give the replay the image's copy | Wrong for the reads that came after the change |
| Pass over a descriptor that is at the file's end | A guess: `pread` and a rewind read on |
| Watch reads | Each would wake the keeper, and a mapping has none |
| Hash small files, so that `touch` does not count | Up to 1 MiB to read for each open output of each rank, at each snapshot. [Built later](a-job-with-a-steady-feed-no-longer-survives-a-lost-node.md), since an append must not count either |

What is left: a change between the stop and the console's stamp, a moment after the ranks run again. And the lists do not outlast a rollback, so they do not guard a second one to the same snapshot.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.

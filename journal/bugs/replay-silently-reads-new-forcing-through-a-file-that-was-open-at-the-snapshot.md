# A replay silently reads new forcing through a file that was open at the snapshot

- Status: open
- Test: `tests/bugs/rollback/replay-silently-reads-new-forcing-through-a-file-that-was-open-at-the-snapshot`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1. docs/undo.md (Inputs) says that a change to an input stops a rollback across it, and that the snapshot answers for an open one.
- Shows: a rank keeps its forcing open and reads it at each step. After a snapshot it reads Monday's, the feed refreshes the file in place (`cp new forcing`, or `dd conv=notrunc`), and it reads Friday's. A node is lost. The results are "friday friday", with status 0 and no word on the file. It is the same at home and in a cloud, for a file that is open read-only, open for writing too (Fortran) or mapped, and for one of 7 bytes (`BYTES=7`), which the image holds.
- Repeats: 3 of 3; the control (no loss) is right. Ten variants were each wrong once.
- The tester's cause: (read) only an open notes a version, and `inputs::changed` (crates/state/undo/src/inputs.rs) passes over the versions in use at the snapshot. `open_files::missing` compares only name and inode, and the restore reopens the same inode whatever it holds by then.
- The tester's idea for a fix: `open_files::note` has a stamp for each open or mapped file. Treat a changed stamp on the same inode, where the job did not write, as a changed input. A namelist that is open and never read again would want the offset or a read to count.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

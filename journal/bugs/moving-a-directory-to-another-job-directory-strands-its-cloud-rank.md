# A cloud rank that moves its working directory into a `--files` directory can no longer move or be in a snapshot

- Status: open
- Test: `tests/bugs/moves/moving-a-directory-to-another-job-directory-strands-its-cloud-rank`
- Rank: 3 (model-labelled)
- Kind: a move is refused
- Takes: plain use
- Promise: docs/files.md (renames that "join two of the job's directories" are decided by home; a call acts on what its working directory names at home)
- Shows: a cloud rank works in `work/`, with a file open, and runs `mv work OTHER/done`, where OTHER is given with `--files`. Its writes go on rightly. But `move` is refused with "its working directory has been deleted", `snapshot` is refused, and `getcwd` keeps the old path. The release was worse: it copied the directory, and lost the later writes.
- Repeats: 3 of 3 runs at deca666. The control (a rename inside the job's directory) is right.
- The tester's cause: read. The rename goes to home by an extended attribute (state/files/src/remote/forwarded.rs), so the node's kernel keeps the directory in the old mount, under no name.
- The tester's idea for a fix: take the paths of a stopped rank's directory and files from home.
- Found by: the second tester of the fixes (a model)

# A cloud rank that moves its working directory into a `--files` directory can no longer move or be in a snapshot

- Status: fixed
- Test: `tests/bugs/migration/open-files/moving-a-directory-to-another-job-directory-strands-its-cloud-rank`
- Rank: 3 (model-labelled)
- Kind: a move is refused
- Takes: plain use
- Promise: The old manual's `files.md` (renames that "join two of the job's directories" are decided by home; a call acts on what its working directory names at home)
- Shows: a cloud rank works in `work/`, with a file open, and runs `mv work OTHER/done`, where OTHER is given with `--files`. Its writes go on rightly. But `move` is refused with "its working directory has been deleted", `snapshot` is refused, and `getcwd` keeps the old path. The release was worse: it copied the directory, and lost the later writes.
- Repeats: 3 of 3 runs at deca666. The control (a rename inside the job's directory) is right.
- The tester's cause: read. The rename goes to home by an extended attribute (state/files/src/remote/forwarded.rs), so the node's kernel keeps the directory in the old mount, under no name.
- The tester's idea for a fix: take the paths of a stopped rank's directory and files from home.
- Found by: the second tester of the fixes (a model)

## The fix

- Cause: as read.
- Fix: once something has left a mount for another, a rank that is being copied asks home for the paths of its directory and its open files there. The script also checks that it goes on in both.
- Cost: an attribute is read for each descriptor at a copy. It is a round trip only after such a rename.
- Left: `getcwd` fails or lags until the rank moves, since the kernel cannot move a name between mounts. A file that is only mapped keeps its old path.

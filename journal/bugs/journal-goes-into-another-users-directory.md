# A job keeps its journal in a directory that another user made, who reads private files and chooses what a rollback writes

- Status: fixed
- Test: `tests/bugs/security/users/journal-goes-into-another-users-directory`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile local user, a detached job, and a job directory in which others may write, such as a group's)
- Promise: S11; the old manual's `security.md` ("A job's hidden `.causeway-job-*` directories have mode 700")
- Shows: user 54321 sees the name of the job's hidden directory, and makes the one in its `--files` directory before the first snapshot. Expected: refused, or another name. Got: the job uses it. That user reads a file that the job removed from a folder of mode 700, and swaps the saved bytes of another. After a lost node the rollback writes "planted" into the private input, and the job exits with 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 3
- The tester's cause: crates/state/undo/src/store.rs:54 `make` takes `AlreadyExists` for success, with no look at owner, mode or type. One name serves all directories, and a detached job shows it before its ranks start, in a listing and as an abstract socket (cli/src/run/daemon.rs:111) (read).
- The tester's idea for a fix: check the owner, as temporary/src/journal.rs:158 does, or make all the stores before the name is shown. Forged records could name any path that the user can write (read). Whoever owns the directory above can also swap the store later, so hold it open.
- Found by: the guards tester (a model)

## The fix

The cause was as read. A store or annex that exists already must be a directory of the user's own, or the snapshot fails with the cause and the job runs on. Whoever owns the directory above can still swap it later, as they can the job's files.

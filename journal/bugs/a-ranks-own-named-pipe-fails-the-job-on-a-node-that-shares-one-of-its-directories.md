# A rank's own named pipe fails the job on a node that shares one of its directories

- Status: fixed
- Test: `tests/bugs/files/temporary/a-ranks-own-named-pipe-fails-the-job-on-a-node-that-shares-one-of-its-directories`
- Rank: 3 (model-labelled)
- Kind: a false failure of the job
- Takes: a move to a node that mounts one of the job's directories and sees another itself
- Promise: The old manual's `files.md` (a pipe that a rank has made and opened at both ends follows it)
- Shows: the data passes through the pipe, but the job ends with 1: "a remote rank tried to open a pipe ... that its node did not make".
- Repeats: 3 of 3; the control (the node mounts both) is right.
- The tester's cause: (read, not proved) on such a node the keeper watches look-ups, and `Pipes::before_open` (crates/library/watch/src/call/contact.rs:122) opens the path itself. `owns_pipe` (crates/state/files/src/remote/caller.rs) looks for a ledger below the caller's keeper, and here the caller is the keeper.
- The tester's idea for a fix: let `owns_pipe` start from the caller if that is a keeper.
- Regression: no. The release ends with 1 too.
- Found by: the clients tester (a model)

## The fix

The tester's cause was right. If the caller is a keeper, `owns_pipe` looks for the ledger below that one.

- Cost: none.

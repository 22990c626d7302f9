# A rank is moved to a node on which it may not write in the job's $TMPDIR; its temporary files fail, and `run` exits with 0

- Status: fixed
- Test: `tests/bugs/security/users/tmpdir-that-the-cloud-user-cannot-write-is-used-with-no-word`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (agents that are not root; the cloud's image has a directory at that path, such as a new disk's /scratch, which is root's or another user's)
- Promise: V2 (it stays true, or the move is refused, or the job stops with the cause), F15
- Shows: the user can write in $TMPDIR at home. `move` says done. The rank then passes a result through a file there. Expected: it works, as it does on a node with no such directory, or a refusal. Got: EACCES, an empty result, no word from `run`, and status 0.
- Repeats: 3 of 3 runs; the control (the node lacks the directory) is right in 3 of 3
- The tester's cause: crates/state/files/src/remote/namespace.rs:75 makes a directory for the job only if the path does not exist. One that exists is used, and nobody asks whether the agent's user can write there (read).
- The tester's idea for a fix: treat a $TMPDIR or `--scratch` directory that the user cannot write as missing, and cover it; on a node without a view, refuse the job's ranks with the cause.
- Found by: the plain tester (a model)

## The fix

A node with a view refuses the job's ranks, by name, if a scratch directory exists and its user cannot write there. The tester's idea, to cover it, was not taken. See [ordinary accounts](../ordinary-accounts.md).

# On a site that is set up as the manual says, a moved rank may no longer write its own files, and `run` exits with 0

- Status: fixed
- Test: `tests/bugs/security/users/moved-rank-cannot-write-its-own-files-under-a-service-user`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (the daemons run as the `causeway` account of the old manual's `deployment.md`, a person runs `run` under their own, and the mask is the usual 022)
- Promise: V1, V2 (what a rank relied on stays true, or the move is refused, or the job stops with the cause), F15
- Shows: a rank appends to `log` at home, in a cloud and at home again, and likewise to a file that it first makes in the cloud. Both moves say done. Expected: "one two three" and "two three". Got: "one three" and "two". The opens fail with EACCES, `run` says nothing, and the status is 0. A directory that the rank made at home takes no files from the cloud either (seen once).
- Repeats: 3 of 3 runs; the control (one user) is right in 3 of 3
- The tester's cause: at home a rank's calls are the agent's user's, and in a cloud the console makes them as the user of `run` (crates/state/files/src/home/calls.rs:41, remote/replies.rs:35). Nothing compares the two users, and the mount shows each file as the rank's own. The old manual's `files.md` and commands.md each state one half, and neither draws the consequence (read).
- The tester's idea for a fix: send the user's number with the job's context. Where home's agents have another and reach the directory directly, refuse the job or the move with the cause, or mount the directory for home's ranks too, which works today if the agents' user cannot enter it (seen once, through a rollback). `doctor` should say so.
- Found by: the plain tester (a model)

## The fix

The cause was as read. A node whose agent is another user than `run` mounts the job's directories, at home too, so the console alone writes the files and the journal. It costs such a site the direct path to its disks. See [ordinary accounts](../ordinary-accounts.md).

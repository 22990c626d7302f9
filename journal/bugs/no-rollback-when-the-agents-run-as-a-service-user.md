# On a site that is set up as the manual says, a "safe" snapshot saves no job that has a writing rank at home

- Status: fixed
- Test: `tests/bugs/security/users/no-rollback-when-the-agents-run-as-a-service-user`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (the daemons run as the `causeway` account of the old manual's `deployment.md` and the systemd units, and a person runs `run` under their own)
- Promise: R1, R4, R5 (`run` says so if there is no snapshot to go back to)
- Shows: both users can write in the job's directory through a project's group. The job runs, `move` and `snapshot` say done, and `status` says that the snapshot is safe. A cloud node is lost. Expected: a rollback, or a word beforehand. Got: "it cannot roll back ... the old state of JOB could not be saved: Permission denied", and status 1. One write by a home rank after the snapshot is enough, and nothing warns.
- Repeats: 3 of 3 runs; the control (one user) is right in 3 of 3
- The tester's cause: crates/state/undo/src/store.rs:57 makes `.causeway-job-*` with mode 700, as the user of `run`. Home's keepers run as the agent's user, so recorder.rs:306 cannot open its notice, and :206 marks each change as irreversible. That is looked at only after the loss (read; the message agrees).
- The tester's idea for a fix: give the agents' user a way into the journal, or have home's keepers send their records through the console. At the least, have each keeper try the journal when a snapshot is staged, fail the snapshot with the cause, and have `doctor` and deployment.md say that `run` must be the agents' user. `run` must also be able to undo files that the other user owns.
- Found by: the plain tester (a model)

## The fix

The cause was as read. A node whose agent is another user than `run` mounts the job's directories, at home too, so the console alone writes the files and the journal. It costs such a site the direct path to its disks. See [ordinary accounts](../ordinary-accounts.md).

# Any local user can take a job's rollback away with one `mkdir` in the temporary directory

- Status: open
- Test: `tests/bugs/trust/another-user-takes-a-jobs-rollback-away`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile user of a node, and then an ordinary lost node)
- Promise: S11; docs/recovery.md
- Shows: user 54321 sees the name of the job's hidden directory, and makes one of that name in $TMPDIR, of mode 1777 as /tmp. The ranks use temporary files, `snapshot` says "done", and a node is lost. Expected: a rollback, as in the control. Got: "it cannot roll back: ... is another user's", and status 1. Nothing warned before the loss.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/temporary/src/journal.rs:159 finds the squatter, but has no other place for its records. The name is the same in every directory and on every node (read).
- The tester's idea for a fix: give the temporary journal a name that others cannot learn before it is made, such as a keyed hash of the job's and the directory's, or make it when the job arrives. Say so at once when it cannot be made.
- Found by: the guards tester (a model)

## Still open

Not fixed. Records in another directory would be missed by nodes that share this one, which turns a clear failure into a stale file. A secret name is seen as soon as it is used, and can then be taken on the next node. To try next: take the first free name of a numbered series, and have rollbacks and images find all of the user's by listing the directory.

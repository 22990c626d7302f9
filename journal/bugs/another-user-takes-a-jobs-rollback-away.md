# Any local user can take a job's rollback away with one `mkdir` in the temporary directory

- Status: fixed
- Test: `tests/bugs/security/users/another-user-takes-a-jobs-rollback-away`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile user of a node, and then an ordinary lost node)
- Promise: S11; the old manual's `recovery.md`
- Shows: user 54321 sees the name of the job's hidden directory, and makes one of that name in $TMPDIR, of mode 1777 as /tmp. The ranks use temporary files, `snapshot` says "done", and a node is lost. Expected: a rollback, as in the control. Got: "it cannot roll back: ... is another user's", and status 1. Nothing warned before the loss.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/temporary/src/journal.rs:159 finds the squatter, but has no other place for its records. The name is the same in every directory and on every node (read).
- The tester's idea for a fix: give the temporary journal a name that others cannot learn before it is made, such as a keyed hash of the job's and the directory's, or make it when the job arrives. Say so at once when it cannot be made.
- Found by: the guards tester (a model)

## First attempt

Not fixed. Records in another directory would be missed by nodes that share this one, which turns a clear failure into a stale file. A secret name is seen as soon as it is used, and can then be taken on the next node. To try next: take the first free name of a numbered series, and have rollbacks and images find all of the user's by listing the directory.

## Fix

The cause was as read. The store takes the first of `NAME`, `NAME-1`, ... that is not another user's, and whoever needs it lists the directory
(crates/state/temporary/src/store.rs). Probing the series would not do, since the other user can free a name again. Two keepers
could then make two stores, so a directory gets its records only after a listing has shown it to be the only one. A lock on the directory was no option: any user can hold it.
A rank's own listings hide stores, so the library marks its `getdents64` for the filter.

An undo journal's annex in a shared directory had the same fault (read). It takes a random ending if its name is taken, since the store points to it. That has no test of its own.

- Cost: where others can write in a temporary directory and the job has no store there, a rank lists it once for each image, and a keeper at a file call if it has changed. Not measured.
- What remains: in a directory that the user can write and not list, such as one of mode 1733, the first name is the only one, and the failure names it.
- Other tests: [the name is freed again](another-user-takes-a-stores-name-on-every-node-and-frees-it.md), and `all_agree_on_one_store_while_its_first_names_are_taken_and_freed`.

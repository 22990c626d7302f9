# Replacing an input that a cloud rank has mapped silently ruins the job's snapshot for good

- Status: open
- Test: `tests/bugs/rollback/replacing-a-cloud-ranks-mapped-input-ruins-its-snapshot`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: An input of up to 1 MiB may be replaced. If a larger one is taken away, `run` says so and a new snapshot follows.
- Shows: A cloud rank maps a table of 7 bytes and closes its descriptor. The user replaces the table by a rename. Nothing is said and no snapshot follows. At a loss 10 s later no node can restart the rank, and the job ends with 75. `resume` then fails too, since the old file has gone. A removal, a shared mapping and a file behind a link end the job in the same way. With the rank at home the job goes on.
- Cause: For a served file the restorer needs the very inode, and the snapshot has no copy to fall back on (`Found::Same`, crates/state/mover/src/manifest.rs). Mapped files are not among the names that the journal watches (`InUse::named`, crates/daemons/agent/src/job/recovery.rs). Reporting them as readable would not do: `Question::Open` takes any replacement for no change (crates/state/access/src/answer.rs). All of that is read.
- Repeats: 3 of 3 at 94d73697; the control is right.

# Replacing an input that a cloud rank has mapped silently ruins the job's snapshot for good

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/replacing-a-cloud-ranks-mapped-input-ruins-its-snapshot`
- Rank: 1 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: An input of up to 1 MiB may be replaced. If a larger one is taken away, `run` says so and a new snapshot follows.
- Shows: A cloud rank maps a table of 7 bytes and closes its descriptor. The user replaces the table by a rename. Nothing is said and no snapshot follows. At a loss 10 s later no node can restart the rank, and the job ends with 75. `resume` then fails too, since the old file has gone. A removal, a shared mapping and a file behind a link end the job in the same way. With the rank at home the job goes on.
- Cause: For a served file the restorer needs the very inode, and the snapshot has no copy to fall back on (`Found::Same`, crates/state/mover/src/manifest.rs). Mapped files are not among the names that the journal watches (`InUse::named`, crates/daemons/agent/src/job/recovery.rs). Reporting them as readable would not do: `Question::Open` takes any replacement for no change (crates/state/access/src/answer.rs). All of that is read.
- Repeats: 3 of 3 at 94d73697; the control is right.

## The fix

Served data was left out of the manifest, so the snapshot had no copy and watched no name. A mapped file now has the rule of an open one (`mover/src/spares.rs`). Up to 1 MiB the snapshot holds it, once for each node, and the restorer maps
that copy if the name leads to nothing or to other bytes. A larger one is among the names whose loss brings a warning and a new snapshot. Each such file costs a snapshot an `open` over the link.

The first guess was that the copy was there already, as it is for a home rank. That fix changed nothing. [A second script](a-kept-cloud-rank-cannot-resume-without-its-mapped-inputs.md) has the other cases.

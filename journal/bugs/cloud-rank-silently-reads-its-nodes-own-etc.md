# A cloud rank silently reads other settings from /etc than home's ranks do

- Status: fixed
- Test: `tests/bugs/files/served/cloud-rank-silently-reads-its-nodes-own-etc`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a program's settings in /etc/opt; the script needs root to mount)
- Promise: F15, V2 (X36 excuses it)
- Shows: expected home's value, or a failure that names the path, as for the same two files elsewhere. Got "rank 0 uses 2", "rank 1 uses 7" and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/view/mod.rs:39 and :131 give the node's own file for all of /etc, unchecked (read; the control agrees).
- The tester's idea for a fix: keep that for a list of files that do describe the machine, and compare the rest like any other path.
- Found by: the known tester (a model)

## The fix

The cause was as read. Only the files that `sight/places.rs` lists as describing a machine are the node's own. The distribution's data in `/etc` is home's, and the rest is compared. An unlisted file that differs harmlessly fails a job by name. `ordinary_programs_run_on_a_node_whose_etc_differs_in_every_file` guards the lists. [The decisions](../the-view-proves-its-copies.md).

# A cloud rank silently uses its node's own file at a path where home has none

- Status: fixed
- Test: `tests/bugs/files/served/cloud-rank-finds-its-nodes-own-file-where-home-has-none`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (an optional settings file that was left in the cloud's machine image)
- Promise: F15, V2 (X36 excuses it)
- Shows: expected both ranks to find no file, or a failure that names the path, as when home has another file there. Got "rank 0 uses 1", "rank 1 uses 7" and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/view/mod.rs:140 falls back on the node's own disk for whatever home lacks, except code (read; the control agrees).
- The tester's idea for a fix: show such a path as absent unless `--scratch` or another option names it.
- Found by: the known tester (a model)

## The fix

The cause was as read. The fallback is deleted: what home lacks is absent. `run` names such a path once, since release 4d4e689 let users stage data that way, and `--scratch` brings it back. `a_nodes_own_file_stands_in_only_for_an_equal_one` checks all three. [The decisions](../the-view-proves-its-copies.md).

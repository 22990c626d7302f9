# A burst rank that is resumed in its cloud is stopped for listing its own temporary directory

- Status: open
- Test: `tests/bugs/undo/a-burst-rank-that-is-resumed-in-its-cloud-is-stopped-for-listing-its-own-temporary-directory`
- Rank: 2 (model-labelled)
- Group: resumed-claims
- Found by: a tester (a model)
- Kind: crash
- Trigger: plain use
- Promise: Temporary files that a rank wrote follow it, and a suspended job runs on when it is resumed.
- Shows: a rank makes a `TemporaryDirectory` at home, moves to a cloud, and makes a folder in it. After `suspend` and `resume` on that node, its clean-up stops the job with 75: "it listed /tmp/..., part of which stayed on a node that it has left". Without the folder, or resumed at home, it is right. A second `resume` got through
- Cause: not traced. The folder that the suspended rank left on the cloud node seems to count as a name that stayed behind. The stop comes from `stayed` in crates/state/temporary/src/guard/staged.rs
- Repeats at 816ad26d: 3 of 3; control right 1 of 1

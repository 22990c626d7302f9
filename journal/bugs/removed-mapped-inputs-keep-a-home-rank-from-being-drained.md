# Removed mapped inputs keep a home rank from being drained

- Status: fixed
- Test: `tests/bugs/migration/open-files/removed-mapped-inputs-keep-a-home-rank-from-being-drained`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: `drain` takes a job's ranks off a node. The manual allows a refusal while a removed file's other link is looked for, but names no such cost.
- Shows: A home rank maps 200 inputs as shared and read-only, and closes them. The user removes them, and none has another link. The job has 20,000 empty directories on a local disk. Three drains in a row are refused, and by then the search has come about half way.
- Cause: Each file has its own `Walk` of the whole tree (`review` in crates/library/checkpoint/src/renamed.rs), and each try walks for 2 s in all. So the cost is the files times the directories. Snapshots take the same path (read).
- Repeats: 3 of 3 at 8bffbcb2; the control is right. The build from before 5df9b5b5 drains in 3 s, so this is a regression. One walk could look for all the files.
- Fix: One walk looks for all files. See [the design](../the-name-of-a-mapped-file.md).

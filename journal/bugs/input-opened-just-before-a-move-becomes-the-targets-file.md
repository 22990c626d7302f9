# A file that a rank opens just before it stops is not checked, and it reads on in the target's other file of that name

- Status: fixed
- Test: `tests/bugs/migration/open-files/input-opened-just-before-a-move-becomes-the-targets-file`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a read-only file that differs between the nodes and does not follow the rank, opened in the milliseconds between the last survey and the stop)
- Promise: V2, V14 (the old manual's `moving.md` refuses a rank that "reads a file that is missing or different on the target")
- Shows: both halves of one opening should come from one file, or the move be refused, as most tries are. In some the move is done, and the first half is one node's and the second the other's; status 0. The script tries until it hits the gap.
- Repeats: 4 of 4 runs; the control (equal files) 0 of 2. A variant that watched for the move in other ways: 2 of 3, and 0 of 3
- The tester's cause: crates/state/mover/src/source.rs:136 surveys the running rank and stops it afterwards, so a file that is opened in between is in no manifest. crates/library/checkpoint/src/descriptors/saved.rs:291 checks on the target only files that are written or served (read).
- The tester's idea for a fix: have the stopped rank compare its open files with those of the last survey, and refuse if there is a new one; or carry size and time in `Saved`. A snapshot has the same gap.
- Found by: the moves tester (a model)

The same cause as a snapshot's stale manifest. If the stopped rank lists a file that its last survey did not, the source sends a new manifest, and the target checks that before it starts the new copy. See [What a stopped rank needs](../what-a-stopped-rank-needs.md).

# Abandoning a cloud that still answers cuts pieces out of its ranks' output, and splices false lines

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/abandoning-a-cloud-drops-output-in-the-middle-of-a-ranks-stream`
- Rank: 1 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that rolls back ends with the output of an undisturbed run, and nothing of an abandoned timeline arrives later. The old manual's `undo.md`: each stream has every line of the surviving course once.
- The tester's cause: `keep_terminal` in crates/daemons/agent/src/job/terminal.rs empties a chunk whose changes will never settle, and sends the later ones. `disown` calls `stop_mount`, which fails the fence and takes it away, so chunks that come afterwards have `Changes(None)` and pass. Only `abandon` silences the node, and a node that merely loses the job gets `disown` (read). A stored transcript shows it: chunk 37 is empty and chunk 38 is whole, between the notice of the abandon and the rollback's entry.
- The tester's idea for a fix: once a copy's chunk has been emptied, empty all its later ones. Or set `abandoned` in `disown` too.
- Shows: four ranks in a cloud rewrite a file and print results, with the default buffering. After `shrink --abandon`, standard output has lines that no rank wrote, such as "result 0k 1 is 00045271". About 100 true results for each lost chunk go to standard error, and reach standard output late or never. The status is 0. With line buffering, a line comes after its successor; checkers/rollback found it so, with seed 71007.
- Repeats: a race, in about one abandon of five. 2 of 3 runs of ten abandons at f683c38, and the script now tries 14; the control is right. The release 4d4e689 has it too.

Once a chunk of a rank's stream has been emptied, so are all its later ones, so the console has a true beginning of that stream. The streams are counted apart, so that a failed joiner's last words on standard error
outlive a gap in its standard output. Silencing every node that loses the job would have dropped those. It costs nothing.

The script writes to a file, which a rollback has since come to cut back, so it would hide this bug. It therefore prints through a pipe.

Under load the script once failed with "its last 2320 lines no longer count", which is 58 whole steps. By reading, it had told the ranks to finish once any of them printed again, while one was still replaying.
That marker is true, so the script now waits until each rank has caught up. Its check is unchanged.

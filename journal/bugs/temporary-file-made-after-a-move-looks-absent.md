# A file that the job script stages in $TMPDIR after a move looks merely absent

- Status: open
- Test: `tests/bugs/moves/temporary-file-made-after-a-move-looks-absent`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a script stages inputs while the job runs)
- Promise: V2, V14 (X23 excuses it)
- Shows: the script writes `$TMPDIR/forcing` on the rank's first node, and 2 s later tells the rank. Expected the file, or the job stopped by name. Got "without forcing" and status 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: the old node's names are counted once, as the move is staged (crates/daemons/agent/src/job/copying.rs:83, job/temporary.rs:72) (read; the control agrees).
- The tester's idea for a fix: while the job still has the first node, ask it about a name that a moved rank finds absent in a directory that the job names, or keep its census current.
- Found by: the known tester (a model)

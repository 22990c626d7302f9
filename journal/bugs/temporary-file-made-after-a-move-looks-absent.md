# A file that the job script stages in $TMPDIR after a move looks merely absent

- Status: fixed
- Test: `tests/bugs/files/temporary/temporary-file-made-after-a-move-looks-absent`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a script stages inputs while the job runs)
- Promise: V2, V14 (X23 excuses it)
- Shows: the script writes `$TMPDIR/forcing` on the rank's first node, and 2 s later tells the rank. Expected the file, or the job stopped by name. Got "without forcing" and status 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: the old node's names are counted once, as the move is staged (crates/daemons/agent/src/job/copying.rs:83, job/temporary.rs:72) (read; the control agrees).
- The tester's idea for a fix: while the job still has the first node, ask it about a name that a moved rank finds absent in a directory that the job names, or keep its census current.
- Found by: the known tester (a model)

## The fix

- Cause: As the tester read it: the census was the only knowledge of the first node.
- Fix: The keeper asks the first node about every temporary name that the rank has not written, and stops the rank if that has a file which the census did not count. That covers a staged file that is rewritten, too. See [the design](../temporary-files.md#partings-and-meetings).
- Cost: A round trip for each use of an absent name or an input in a temporary directory, and 10 s once if the first node has been switched off.

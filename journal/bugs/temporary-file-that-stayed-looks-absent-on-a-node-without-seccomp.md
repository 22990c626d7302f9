# On a node without seccomp, a temporary file that stayed behind looks merely absent

- Status: fixed
- Test: `tests/bugs/sites/systems/temporary-file-that-stayed-looks-absent-on-a-node-without-seccomp`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (the target's agent may not call `seccomp`)
- Promise: V2, V14 (X23 excuses it with a warning)
- Shows: a staged restart file of 20 MB stays behind. Expected the move refused, or the job stopped by name. Got a move that is done, a cold start and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/daemons/keeper/src/witness.rs:85-94 finds that it cannot watch only once the rank has arrived, and only warns (read).
- The tester's idea for a fix: let the target say at staging that it cannot watch, and refuse a rank that would leave files behind.
- Found by: the known tester (a model)

## The fix

- Cause: As the tester read it.
- Fix: A rank that is being restored asks for its keeper's answer through the watch itself, and refuses to go on without one.
- Cost: A node that forbids seccomp takes no moved or restored rank.

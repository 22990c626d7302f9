# A rollback parts a lost node's ranks, and the temporary files by which they talk silently go missing

- Status: fixed
- Test: `tests/bugs/files/temporary/rollback-parts-neighbours-and-their-temporary-file-is-missing`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1; the old manual's `recovery.md`: "Ranks that share memory or temporary files stay together". X23 admits the like for a move that a user asks for; here the system parts them by itself.
- Shows: ranks 1 and 2 share a cloud node. At each step rank 1 writes a table in `$TMPDIR`, rank 2 reads it, and rank 1 removes it. They have done so once when the snapshot is taken, between two steps, and their node is lost. Expected: `ok`, or a stop with the cause. Got: they restart on two nodes, rank 2 finds no table, and the job exits with 0 and a wrong result.
- Repeats: 3 of 3 runs; the control (no node is lost) is right in 3 of 3.
- The tester's cause: crates/control/membership/src/coordinator/rollbacks.rs:156 keeps a node's ranks together only if `is_tied`, which comes from the files that exist at the freeze (checkpoint/src/temporary/saved.rs `add` drops a name that is gone) (read).
- The tester's idea for a fix: keep a lost node's ranks together whenever any of them has used a temporary directory, or at least tie ranks by every name in their ledgers, present or not.
- Found by: the rollback tester (a model)

## The fix

- Cause: As the tester read it: ties came from the files that existed at the freeze.
- Fix: A snapshot is tied if any node has several ranks, one of which has ever written a temporary file. Tying only by names that two ledgers share would have stopped the job at a first exchange after the rollback.
- Cost: A lost node's ranks then restart on one node, which is slower until `grow`.

# After the user tidies broken links out of the run directory, a rollback undoes nothing and the job ends with 0 and wrong output

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-undoes-nothing-after-broken-links-are-tidied`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case
- Promise: R1, R12, R13
- Shows: while a burst runs, the user runs `find . -xtype l -delete` in the run directory, the usual way to clear links to purged inputs. A node is lost. Expected: the files of an undisturbed run, or the job ends with the cause, as it does if the whole journal is removed. Got: "the job runs again", status 0, no warning, and every step since the snapshot twice in the output.
- Repeats: 3 of 3 runs; the control (no tidying) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/interval.rs:78 and past.rs:61 (read; `find` listed the `shape-*` records). Each record of the journal is a dangling symbolic link inside the user's directory. The rollback takes whichever records it lists as complete, so a file with none counts as unchanged, although the writers' ledgers in the same folder still count the bytes appended to it.
- The tester's idea for a fix: check that every file in a ledger has its shape or name record, and keep a count of each writer's records there; stop the rollback with the cause if one is missing. A site's scratch purge, or `find -size +1G -delete`, can take saved blocks in the same way, and those are not missed either (past.rs:89, read).
- Found by: the user tester (a model)

## The fix

The same as for [purged blocks](rollback-does-not-miss-purged-blocks.md): the rollback misses the records, and stops with the cause. See [Whose change is it?](../whose-change.md).

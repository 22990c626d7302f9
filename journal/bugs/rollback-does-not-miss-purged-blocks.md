# After a sweep of the run directory, a rollback does not miss its saved bytes, and the job ends with 0 and a wrong result

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-does-not-miss-purged-blocks`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (`find . -type f ... -delete` in the run directory, or a site's purge, and then a lost node)
- Promise: R1, R12
- Shows: the job adds 1 to a number in a file, in place. The user deletes all but the text files. A node is lost. Expected: 101, or status 1 with the cause. Got: "the job runs again", 102 and status 0.
- Repeats: 3 of 3 runs; the control (no sweep) is right in 3 of 3.
- The tester's cause: crates/state/undo/src/past.rs:89 (read). Saved bytes are whichever `whole-*` and block files are listed. The file's shape record is still there, but nothing says that bytes were saved, so it counts as not overwritten.
- The tester's idea for a fix: note in a record of its own what was saved, and stop the rollback if that is missing. This is the other half of rollback-undoes-nothing-after-broken-links-are-tidied: here the links stay and the regular files go, ledgers included.
- Found by: the leads tester (a model)

## The fix

The cause was as read. Each ledger lists the records that it relies on, and each interval has a plain file and a broken link as canaries. If one is missing, the rollback stops with the cause. See [Whose change is it?](../whose-change.md).

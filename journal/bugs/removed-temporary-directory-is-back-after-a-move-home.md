# A scratch directory that a rank removed in a cloud is there again when it comes home, and its `mkdir` fails

- Status: fixed
- Test: `tests/bugs/files/temporary/removed-temporary-directory-is-back-after-a-move-home`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (move out, then shrink; the nodes have their own /tmp)
- Promise: V2; the old manual's `moving.md`, Temporary files ("the versions that it left are replaced, or removed if it has deleted them since")
- Shows: at home a rank makes /tmp/work with a file in it. In a cloud it removes both. Back home it makes /tmp/work again. Expected: success, as with no move. Got: the empty directory is there, `mkdir` gives EEXIST, the result is not written, and the status is 0.
- Repeats: 3 of 3 runs; the control (no move) is right in 3 of 3
- The tester's cause: crates/library/checkpoint/src/temporary/saved/restoring.rs:24 goes backwards through the sorted records so that "what is in a directory comes before it". But a version's record begins with its stamp, and "directory" sorts after a file's digits (ledger.rs:211, placing.rs:27). So each `rmdir` comes before its files' removal, and `placing::remove` drops the ENOTEMPTY (read).
- The tester's idea for a fix: sort these by path, or remove the files first and then the directories, deepest first. `placing::remove` also drops EACCES: a removed file in a read-only directory of a project's group came back too (seen once).
- Found by: the plain tester (a model)

## The fix

- Cause: As the tester read it: the records were sorted by stamp, so a directory came before its files.
- Fix: Deleted names are removed in the reverse order of their paths. A read-only parent is opened for the moment. Any failure refuses the move by name, except a directory that still holds others' files.
- Cost: None.

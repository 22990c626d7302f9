# After a move or rollback a read-only shared mapping is frozen, if its file now goes by another name

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-shared-mapping-stops-showing-a-file-that-has-another-name`
- Rank: 2 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Memory, threads, held locks, MPI state, pid, host name, handlers, timers, offsets, event loops, limits and umask survive. A change, also through a mapping, is seen after any later message, new name or lock; any change within a second.
- Shows: the rank writes 2 to the file, and its own mapping shows 1 for good. Status 0.
- The tester's cause: crates/library/checkpoint/src/mappings.rs:144 takes "(deleted)", or a name that leads elsewhere, for a dead file and copies its pages. Descriptors have the `has_name` check; mappings have none.
- The tester's remedy: copy a shared mapping only if its file has no name and no other user; otherwise follow or refuse.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The agent looks for the file's number in the directory of its old name, and refuses the copy if it is there, as for a descriptor.
[A name in another directory](a-shared-mapping-stops-showing-a-file-that-is-linked-into-another-directory.md) was missed, until the rank took that search over.

# A temporary file that a rename was about to replace loses its record, and outlives a rollback

- Status: fixed
- Test: the unit tests of `crates/state/temporary/src/journal.rs`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault (a node is lost between a rename's record and the call, or after a failed rename onto a file that a command made with its last call)
- Shows: the file from the abandoned timeline stays. If the snapshot has one of that name, the restore is refused with "already in use".
- Found by: its fixer (a model), once a rollback had stopped replacing files by name

## The fix

- Cause: The rename's record took the place of the file's own. After a failed rename the old record was written again, and one that still went by its own age then seemed younger than its file. Both were found by reading, and are shown by the tests. No random run is known to have met either.
- Fix: A record names both files until its call has returned, and gets its file's identity before it is set aside.
- Cost: One `lstat` for each record.

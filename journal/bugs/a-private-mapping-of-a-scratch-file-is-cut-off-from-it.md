# After a move or rollback, a read-only private mapping of the rank's temporary file no longer shows its writes

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-private-mapping-of-a-scratch-file-is-cut-off-from-it`
- Rank: 2 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A moved job ends with the bits of an undisturbed run. Temporary files that a rank or command wrote follow it, with mode, times, attributes, holes, links and inode number.
- Shows: `pwrite` puts 2, and the mapping shows 1 for good. Status 0. On Linux an unwritten private page shows the file, though POSIX leaves that open.
- The tester's cause: crates/library/checkpoint/src/inventory.rs:98 and views.rs:52 tie only shared mappings to the file that follows. A private one maps a separate, shipped copy.
- The tester's remedy: map private views from the carried file too, and lay their written pages over it.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the mapping showed a shipped copy. Unless it has written pages, it is now mapped from the carried file. See [settling together](../settling-together.md).

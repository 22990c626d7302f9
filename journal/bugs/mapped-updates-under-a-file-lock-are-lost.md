# Updates through a shared mapping are lost although each is made under an exclusive flock and synced

- Status: fixed
- Test: `tests/bugs/files/served/mapped-updates-under-a-file-lock-are-lost`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (flock, change the mapped page, msync, unlock; as numpy.memmap with a lock file does)
- Promise: F2, F4, F5
- Shows: expected 30 after 30 locked increments by 3 ranks. Got 12, with status 0. No atomic operation is relied on, and the file does not grow (X29).
- Repeats: 3 of 3 runs; the control (pread and pwrite under the same lock) 0 of 3
- The tester's cause: crates/state/files/src/remote/locks.rs:59 (read). Taking a lock only calls fence.doubt(). Mapped pages are dropped and written back only by refresh_mappings(), which only messages call (crates/library/endpoint/src/paths/fenced.rs:118, 130). So the new holder adds to its node's old page.
- The tester's idea for a fix: refresh exposed mappings after a lock is granted and before one is dropped. The same gap is there for names: a store followed by a marker file is not seen by the rank that finds the marker (seen 2 of 3), and finding a name refreshes no mapping.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Pages are written back and dropped at every lock and change of names, after news from home, and twice a second. See [what ends a node's knowledge](../news-and-stale-answers.md).
- Cost: Only mapped data pays: its pages are fetched again after each of those.

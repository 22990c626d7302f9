# A file that a cloud rank filled through a mapping and renamed into place is read as zeros

- Status: fixed
- Test: `tests/bugs/files/served/mapped-store-is-unseen-by-whoever-finds-the-later-name`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (store to a shared mapping, then rename the file or make a marker, with no msync and the mapping still there)
- Promise: F2
- Shows: expected result.N to hold N for the rank that finds the name. It holds 0 in every step. Status 0.
- Repeats: 3 of 3 runs; the control (msync before the rename) 0 of 3
- The tester's cause: crates/state/files/src/remote/naming.rs (create and rename) and remote/mappings.rs:106 (read). Only a message has the kernel write a mapping's pages back, so a new name goes home ahead of the earlier stores.
- The tester's idea for a fix: write exposed mappings back before a name is made or renamed. Locks have the same gap: see mapped-updates-under-a-file-lock-are-lost.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Pages are written back and dropped at every lock and change of names, after news from home, and twice a second. See [what ends a node's knowledge](../news-and-stale-answers.md).
- Cost: Only mapped data pays: its pages are fetched again after each of those.

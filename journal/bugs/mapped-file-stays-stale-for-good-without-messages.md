# A cloud rank's shared mapping never shows later changes unless a message comes

- Status: fixed
- Test: `tests/bugs/files/served/mapped-file-stays-stale-for-good-without-messages`
- Rank: 1 (model-labelled)
- Kind: wrong answer (a hang, for a rank that waits on the word)
- Takes: plain use (a mapped progress word or flag that another rank changes and syncs)
- Promise: F3
- Shows: expected each version within a second. The mapping shows version 1 for the remaining 15 s, while versions 2 to 6 are written and synced. The other way too: a cloud rank's stores with no msync had not reached home after 14 s.
- Repeats: 3 of 3 runs; the control (pread) 0 of 3
- The tester's cause: crates/state/files/src/remote/leases.rs:163 (read). Only the watch of a held lease drops pages by time. The first change by a rank recalls the lease, and only a read in doubt seeks another, but the kernel makes no read while it has the page. Otherwise only messages refresh mappings (remote/mappings.rs:106).
- The tester's idea for a fix: refresh every exposed mapping twice a second, with or without a lease.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Pages are written back and dropped at every lock and change of names, after news from home, and twice a second. See [what ends a node's knowledge](../news-and-stale-answers.md). A file that is only read keeps its pages while its version stays.
- Cost: Only mapped data pays: its pages are fetched again after each of those.

# A cloud rank that makes a few thousand small files stands still for over a minute, and cannot be brought home

- Status: fixed
- Test: `tests/bugs/files/served/making-many-files-in-a-cloud-jams-home-and-blocks-shrink`
- Rank: 1 (model-labelled)
- Kind: hang
- Takes: plain use (output files written in a loop, into a directory that already has many)
- Promise: B1, V1; the old manual's `files.md`, "Looking for a name that is free: 1 round trip for the first in a directory, and then 0"
- Shows: 6,000 files of 8 bytes go into a directory of 50,000. One `open` took 75 s. Meanwhile `shrink` is refused ("thread did not stop within 10s") and snapshots fail. From an empty directory the stalls grow too: 5 s at file 2,200 and 23 s at 6,400. With two such ranks, 42,000 files took five minutes and the console grew to 527 MB, as the jam feeds itself.
- Repeats: 3 of 3; the control (half a second between files) is right 3 of 3.
- The tester's cause: crates/state/files/src/remote/names.rs:84, with lookup.rs:66 (read; the console's stacks are in `Censuses::take`). Every file that the node makes clears `is_renewing`. So once the census is ageing, each new name sends another renewal, and for each home lists the whole directory, in the session's one queue.
- The tester's idea for a fix: clear the flag only when the renewal's own answer has come, and let one listing serve all the requests that were queued before it began.
- Found by: the stress tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: Only a renewal's own answer allows the next, so a directory is listed at most twice a second for a node.
- Cost: None.

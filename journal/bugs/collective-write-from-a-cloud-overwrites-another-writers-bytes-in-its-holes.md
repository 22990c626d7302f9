# A collective write from a cloud wipes out what another process has written between its pieces

- Status: fixed
- Test: `tests/bugs/files/served/collective-write-from-a-cloud-overwrites-another-writers-bytes-in-its-holes`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (another process or job fills other fields of the same records meanwhile)
- Promise: F5, V2, I6 (X14 excuses it)
- Shows: ranks write two words of each record, again and again. Another process writes 200 third words, each under a record lock and with `fsync`. Expected 200, as with the ranks at home. Got 8 or 9, and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/mpi/src/file/aggregate/plan.rs:134 and :143 take "all ranks are in the call" for "nobody else writes", and mod.rs:56 then reads the holes and writes them back with no lock (read; the control agrees).
- The tester's idea for a fix: send the runs to home as one list, and write only those; or take a record lock on the stripe.
- Found by: the known tester (a model)

## The fix

The library cannot know that nobody outside the job writes, so the reading and writing back of holes is deleted, with the guess that allowed it. A record lock would not stop a writer that takes none.
Cost: a collective write that leaves many holes makes one write for each run, on NFS and in a served file too.

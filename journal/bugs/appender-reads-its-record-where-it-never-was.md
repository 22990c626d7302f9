# A cloud rank that appends and syncs reads its own record at an offset where it never was

- Status: fixed
- Test: `tests/bugs/files/served/appender-reads-its-record-where-it-never-was`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (ranks append claims to one file and read it to see who was first; or a rank follows a shared log to which it also appends)
- Promise: F6, F9 (the bytes read are not merely stale: the file never held them there)
- Shows: expected one rank to find its own record at offset 0. All 3 did, in every round, each after fsync. Status 0.
- Repeats: 3 of 3 runs; the control (a barrier before the read) 0 of 3
- The tester's cause: crates/state/files/src/remote/knowledge.rs:92 (read). An append is put into the node's kept contents at the size that the node last knew, with no lease, and reads are answered from that for a second. sync() (remote/writing.rs:149) says that reads then see what others have synced, but puts nothing in doubt.
- The tester's idea for a fix: without an exclusive lease, treat an append as a blind change (keep the bytes before the old end at most), and let fsync end the file's knowledge.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: An append is worked out on the node only under an exclusive lease. Any other ends what the node knows of the file. `fsync` was left as it is: with that change it has nothing wrong to end.
- Cost: A round trip for the first look at a file after an unleased append.

# Forty spawns that are each within the limit hang their job, and cut the whole domain off for all other jobs

- Status: fixed
- Test: `tests/bugs/mpi/spawn/many-large-spawns-silence-a-whole-domain`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (40 ranks spawn at once, each with 1.9 MB of arguments; the limit is 2 MiB)
- Promise: L3; the old manual's `epochs.md`, Limits; the old manual's `security.md`, Limits
- Shows: expected: each spawn is done or refused, and other jobs are not touched. Got: none of the 40 is answered in 60 s. `status` calls east "cut off" with 0 nodes, though its link is up, and another job cannot start on an idle node there. It lasts until the job is cancelled. With all 40 on one node, that node falls silent, and the job did not even end when its `run` was killed.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/control/membership/src/participant.rs:364 puts each open request, whole, into the node's report, and the relay folds all into one message. Past 64 MiB, crates/net/mesh/src/messages.rs:117 fails the stream that carries every job's reports, again at each try (proved for one node: its debug log repeats "a control message of 76006065 bytes passes the limit"; read for the relay).
- The tester's idea for a fix: only one spawn is begun at a time, so report only the first open request of a node and of a domain, or bound their bytes. 2,000 ranks with 34 KB each would come to the same.
- Found by: the guards tester (a model)

## The fix

- Cause: every open request was in every report, whole.
- Fix: a node reports only its first, and a relay only its domain's first. One is begun at a time anyway, so none is reported while an attempt is open.

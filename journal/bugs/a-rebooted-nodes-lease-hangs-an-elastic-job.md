# After a cloud node restarts, an elastic job hangs on any file that its dead ranks had open under a lease

- Status: fixed
- Test: `tests/bugs/files/served/a-rebooted-nodes-lease-hangs-an-elastic-job`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: an ordinary fault
- Promise: E17, F1
- Shows: a cloud rank keeps a log open. Its node is killed and is back within the node time-out, so the rank is "gone" and the job goes on. Expected rank 0, at home, to read the log. Got an `open` that never returns (watched for 4 minutes); `status` says "(no answer)" for it. A cloud rank waits in the same way.
- Repeats: 3 of 3; the control (the node stays down) is right 3 of 3.
- The tester's cause: crates/state/files/src/home/mod.rs:247-253 (read). Sessions and their leases end only when their node stops being one of the job's hosts. A death does not prune the hosts (crates/control/membership/src/event.rs, `bury`), so the recall waits for a mount that no longer exists.
- The tester's idea for a fix: end a node's old sessions when its mount is known to be gone (its ranks have vanished, or it opens a session with a new id). Pruning in `bury` alone would miss a node that has been given joiners since.
- Found by: the elastic tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: A mount's open files, locks and leases end in one place, `home/sessions.rs`: when its node leaves the job, when a newer mount of that node calls, or when the node's agent says that it has none. Home notes the node's sessions before the agent looks, so that a mount which starts meanwhile is not among them.
- Cost: One short stream from each node that has no mount.

# Losing a detached job's console ends the job if it has a cloud rank and no snapshot

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/lost-console-ends-a-detached-elastic-job-with-a-cloud-rank`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault
- Promise: O7 (D9: the old manual's `promises.md` says that it costs only time)
- Shows: the console's node, which runs no rank, is lost under an elastic job whose cloud rank has opened no served file. Expected a standby to take over, as with both ranks at home. Got "no snapshot is left to go back to" and status 1.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: a new console asks for a rollback if any node mounts the files (crates/tools/cli/src/run/protection.rs:71), and an elastic job never has a snapshot (read).
- The tester's idea for a fix: let mounts reopen their files at the new console, and end the job only if a lock or an unconfirmed change was in fact lost.
- Found by: the known tester (a model)

## Keeping the cloud ranks

A mount's session, inode numbers, locks and unconfirmed writes go with the console, so the mount itself must say whether it can begin afresh.
Refusing `--detach` for such jobs would take away more than the fault does.

A smaller step was weighed: count a node as served only from its first call that leaves something at home, and let a new console adopt any other session. But a look-up leaves a held handle, and a read of a file outside the job's
directories leaves blocks that only the old console can serve. A rank that had opened nothing could then get `ESTALE` or `EIO`, where today the job ends with a clear cause. The mount must drop all that it knows when its console changes.

Adoption was tried in two steps, each run once, and taken out again.

| Patch | This script | A cloud rank then makes a file | It writes to one that it had open |
|---|---|---|---|
| An elastic job's new console asks for no rollback | Right | No progress in 30 s | No progress in 30 s |
| The agent also drops a mount's connection when the console changes (`job/mount.rs`) | Not run | Right | The write returns, fails at home with `ESTALE`, and ends the job |

So the script passes on a job that would hang, and a fix needs the other two columns as tests. A rank with an open log needs its handles, locks and leases rebuilt at the new console, and
the old console's replies stored, since an unanswered append or rename may or may not have run. The watch on the system's files and the offers of code go with the console too (read).

## The fix

The new console gives up the clouds that had mounted its files, by the request of `shrink --abandon`. So the log and the protocol's models are as they were. Its files stay fenced until the log has dropped those nodes,
and only the job's hosts are served, so no call of an old mount runs. A request that named single nodes would spare only those of a cloud that share home's disk, and was not worth a new message.

The console's node now costs an elastic job what its cloud nodes would. The first script's program had the default error handler, and cannot outlive any lost rank, so it still fails. The script now has one that goes on.
It also holds the two other columns above: the cloud rank has a log open, which must end without a gap, and a new rank on the same node must write its own.

A fixed-size job with no snapshot still ends with its console if a node mounts its files, as it does with any of its nodes.

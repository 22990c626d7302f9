# A rollback runs a rank's command again, so a follow-up job is submitted twice

- Status: fixed
- Test: `tests/bugs/recovery/undo/rollback-submits-the-next-job-twice`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault
- Promise: R1 (R16 and X39 excuse it with a warning)
- Shows: after a snapshot rank 0 runs a command that hands a job to a queue, and a node is lost 3 s later. Expected one submission, or a refusal to roll back. Got two, a warning, and status 0.
- Repeats: 3 of 3 runs; the control is right in 3 of 3.
- The tester's cause: crates/tools/cli/src/run/protection.rs:213 only warns of the commands that crates/daemons/keeper/src/witness.rs:176 has noted (read).
- The tester's idea for a fix: count a command that writes to a socket or pipe outside the job as irreversible, and take a snapshot as soon as it has ended.
- Found by: the known tester (a model)

## The fix

- Cause: every command got a warning, and nothing told one that changes files from one that reaches another process.
- Fix: the keeper sees `connect`, and opens of named pipes for writing, by a rank or its commands (`watch/src/call/contact.rs`). Each counts as something that cannot be undone, and the console knows of it before it runs. Whenever such a thing has happened since the safe snapshot, the console asks for a new one, and again until one is safe. A node that is lost in between ends the job with the cause.
- `mkdir`, `gzip`, `mv` and `date` reach no process. `ls -l` and `whoami` ask name services, so those are left out by their ports and paths.
- Cost: the extra snapshots take at most 5% of the time, and come ever less often if the program never stops. The loss of a whole cloud ends such a job until home's copy is refreshed.
- Not taken: a snapshot after every command, which would end a model that runs `date` in each step at almost any loss.
- Limit: signals, datagrams and abstract sockets are not seen.
- Checked in a lab, at home and in a cloud: those six commands, `hostname -f` and `getent` brought no snapshot, and a TCP connection brought one within 3 s. The unit tests of `contact.rs` cover the addresses.

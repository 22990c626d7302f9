# After a short outage of the job's disk, `resume` sends a datagram twice

- Status: fixed
- Test: `tests/bugs/recovery/kept/resume-trusts-a-record-of-effects-that-an-outage-left-stale`
- Rank: 2 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: Sending or accepting outside, a named pipe, or a signal to an outsider rules a rollback out; `--may-repeat` lifts all but signals. A damaged directory, too few holders or a stopped rollback makes `resume` exit 1 with the cause and no file changed.
- Shows: The journal is read-only just when a rank sends, and `run` is then killed. `resume` gives 0, and the datagram comes twice. Without the outage it refuses.
- Cause: console/src/book.rs:157 confirms the send though its record was not saved. kept/handover.rs:51 cannot remove the older record either, so `resume` trusts it.
- The tester's remedy: Hold the call until its record is on the disk, or until the log knows that the snapshot is barred.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Fix: the call is held until the record has the effect, or has been emptied. See [the console's record](../the-consoles-record.md)

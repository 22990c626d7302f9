# After an upgrade, the agents of a job that had not yet closed refuse the log, and their nodes stay out of service

- Status: fixed
- Test: `tests/bugs/sites/upgrades/an-upgrade-with-a-job-still-ending-locks-its-agents-out`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (a cancelled job that still waits for a cloud that is off; the manual does say to let jobs end first)
- Promise: U2, E17, U8 (the log is kept through an upgrade, and has lost nothing)
- Shows: under 0.3.0 a job is cancelled after its cloud was switched off, so it is "ending". All hosts are upgraded and started. Expected: it closes, and 3 nodes serve. Got: after 45 s only the node that it never used does. The others log "its log of job j1 lacks a decision that this host has seen". `cancel --force` does not help, and `status` says only that they do not answer. `OLD` names the earlier release's binary.
- Repeats: 4 of 4 runs; the control (the job had closed) is right in 4 of 4.
- The tester's cause: crates/control/membership/src/job.rs:114 with replica.rs:169 (read). A job's chain begins with a hash of its specification, which has new fields. The agent's bookmark from the old release no longer matches, so it calls the log forked.
- The tester's idea for a fix: give the bookmark a format number and drop an older one's marks, or keep the first hash as it was logged. Until then the manual should say to delete `bookmark`, as it does for going back.
- Found by: the leads tester (a model)

## The fix

- Cause: a job's hashes are of its encoding, which a new format changes, and the agent's bookmark had the old ones.
- Fix: the bookmark has the format's number, and another format's is dropped.
- Also: registrars that had compacted at different points would also have rehashed a live job differently. Of equally recent logs, all take the one with the latest base.

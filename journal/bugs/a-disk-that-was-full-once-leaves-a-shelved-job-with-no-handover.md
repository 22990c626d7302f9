# A disk that was full for a moment silently deletes the record that resume needs

- Status: fixed
- Test: `tests/bugs/sites/disks/a-disk-that-was-full-once-leaves-a-shelved-job-with-no-handover`
- Rank: 1 (model-labelled)
- Group: record
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: A lost `run` shelves the job; one that returns resumes it, unless its input is an open pipe. Shelved images last 72 hours, through any restart, and `resume JOB` gathers them.
- Shows: No warning. Later `run` is lost, `status` says "kept ... causeway resume j", and that says "there is no such directory".
- Cause: crates/daemons/console/src/kept/handover.rs:51 removes the old file when the new one fails. kept.rs:167 discards the error, and tries again only when the snapshots change. Each step of a snapshot rewrites it likewise.
- The tester's remedy: Keep the last good record, retry and warn. Call no snapshot safe before its record is stored.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Fix: a failed write leaves the old handover and is tried again each second. A mark fails without it. See [the console's record](../the-consoles-record.md)

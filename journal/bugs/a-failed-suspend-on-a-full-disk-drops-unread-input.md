# A suspend that fails for room throws away unread standard input, and the job hangs

- Status: fixed
- Test: `tests/bugs/sites/disks/a-failed-suspend-on-a-full-disk-drops-unread-input`
- Rank: 2 (model-labelled)
- Group: stdin
- Found by: a tester (a model)
- Kind: hang
- Trigger: ordinary fault
- Promise: `suspend` writes a directory, prints it and ends the job with 75; if it fails, the job runs on.
- Shows: `suspend` says "The job runs on". Rank 0's next read never returns, and nothing says why.
- Cause: crates/daemons/console/src/input.rs:158 pulls all input through the backlog. When that cannot spill, input/backlog.rs:63 drops its oldest bytes, which the rank has yet to read. console.rs:283 drops the failed read.
- The tester's remedy: Never drop unconsumed bytes: fail the suspend instead. Report input that cannot be supplied.
- Repeats at 953f10fe: 2 of 2; control right 1 of 1
- Fix: saving copies a file by offset, and takes nothing through the backlog. Input that cannot be supplied ends the job with the cause. See [the console's record](../the-consoles-record.md)

# A write that was refused outside the job's directories, such as Python's `__pycache__`, rules out the rollback

- Status: fixed
- Test: `tests/bugs/recovery/undo/python-import-at-home-rules-out-a-rollback`
- Rank: 1 (model-labelled)
- Kind: broken promise
- Takes: an ordinary fault (a user other than root; since the snapshot a home rank, or its command, has imported a module that root installed on the node's disk without its cache)
- Promise: R1; the old manual's `undo.md`, "What stops a rollback" (a rank *wrote* on its node's own disk); the old manual's `paths.md` ("`__pycache__` fails no job", of clouds)
- Shows: Python's `mkdir` is refused, and it goes on, as always. A cloud node is lost. Expected: a rollback. Got: "it changed .../__pycache__, which is outside the job's directories", though nothing was made, and status 1. A lab's hosts share a kernel, so the script gives the login host its own boot id, as separate machines have.
- Repeats: 3 of 3 runs; the control (`python3 -B`) is right in 3 of 3
- The tester's cause: crates/library/watch/src/decode.rs:134 reports each `mkdir` before it runs, and crates/state/undo/src/recorder.rs:189 calls a change on a node's own disk irreversible without asking whether it can succeed. Root, as whom the tests run, is never refused (read; the message agrees).
- The tester's idea for a fix: let a call pass unrecorded if the user may not write to that directory or file, as `refuse_change` does for clouds. The same omission inside the job's directories is refused-call-on-a-colleagues-file-makes-the-rollback-fail.
- Found by: the plain tester (a model)

## The fix

The cause was as read. A call on a name in a directory that the user may not write, or a cut of such a file, is not recorded, and a creation under a name that is taken rules out nothing. See [Whose change is it?](../whose-change.md).

# A cloud rank finds a new name, and then reads data from before it was made

- Status: fixed
- Test: `tests/bugs/files/served/stale-data-after-finding-a-renamed-marker-directory`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (the sign is a directory that the node has seen under another name, or whose inode number is reused; no message passes)
- Promise: F2
- Shows: rank 0 writes and syncs version N, then renames ready.N-1 to ready.N. Rank 1 finds ready.N and reads version N-1. Status 0.
- Repeats: 3 of 3 runs; the control (a new directory each time) 0 of 3
- The tester's cause: crates/state/files/src/remote/lookup.rs:261 (read). A name that appears is news only through learn(), which never counts a directory that it already knows. A renamed marker file fails too (3 of 3, in fewer steps), through the background renewal at lookup.rs:66.
- The tester's idea for a fix: in ask_for_name, call doubt_before() whenever a name leads to another number than before, whatever is known of that inode.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: A name that has come, gone or passed to another file is news, whatever is known of that file. See [what ends a node's knowledge](../news-and-stale-answers.md).
- Cost: None beyond the round trip that the news causes.

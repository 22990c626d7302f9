# A change by a process outside the job is unseen in a cloud even after a rank has seen it and said so

- Status: fixed
- Test: `tests/bugs/files/served/outside-change-is-unseen-after-the-message-that-announces-it`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (the user or a data feed replaces a file that ranks read often; rank 0 sees the new version and broadcasts that; all ranks read it)
- Promise: F1 ("if a change to a file came before a message, whoever gets the message sees the change"). X27 excuses only unannounced changes
- Shows: expected at least the announced version. The cloud rank reads the one before, for up to half a second, at 3 or more of 4 changes. Ranks thus run steps with different settings. Status 0.
- Repeats: 3 of 3 runs; the control (the file is read only after a change, so it has no lease) 0 of 3
- The tester's cause: crates/state/files/src/remote/inodes.rs:84 and remote/standing.rs:53 (read). A lease carries knowledge past messages, but only the job's own calls recall it. An outside change is found only by the poll in remote/leases.rs:163. A home rank's look at the new file recalls nothing.
- The tester's idea for a fix: have the console watch leased files (inotify) and have a keeper that sees a leased name or file in another version than was leased recall first; or say in the old manual's `files.md` that messages do not order outside changes.
- Found by: the files tester (a model)

## The fix

- Cause: As the tester read it. That was checked against the code, and by the script, which is right with the fix.
- Fix: A file that a rank at home uses gets no shared lease. Before any rank sees a change from the last 10 s, home checks all leased files, and the rank waits for the recall of those that changed. See [what ends a node's knowledge](../news-and-stale-answers.md), also for the case that is left.
- Cost: An input that ranks at home read too costs cloud ranks a round trip at the first use after each message.
- Other tests: Two unit tests in `home/leases.rs`.

# Ranks that race to rename one file to one name are each told that they won

- Status: fixed
- Test: `tests/bugs/files/served/racing-renames-of-one-file-all-succeed`
- Rank: 1 (model-labelled)
- Kind: false success
- Takes: plain use (a work queue: rename todo/N to taken/N; or a token that is renamed as a lock)
- Promise: F9
- Shows: expected one winner for each task. 4 to 7 of 30 tasks had more than one, with status 0. Used as a lock around a counter, it lost 25 of 1,496 and 37 of 958 updates.
- Repeats: 3 of 3 runs; the control (a target name for each rank) 0 of 3
- The tester's cause: crates/state/files/src/remote/lookup.rs:53 and remote/entries.rs:61 (read, and fits the control). The kernel looks up the two names one after the other, a round trip apart or the first from the cache. If another node's rename falls between, both lead to one inode, and the kernel returns 0 for that without calling the mount.
- The tester's idea for a fix: when a lookup finds a file whose link count is 1 under a second name while the first is still believed, answer ESTALE so that the kernel walks both again; or give each name its own node id.
- Found by: the files tester (a model)

## The fix

The keeper makes the rename, asks the mount whether it heard of it, and makes it again if not. See [calls that the kernel settles](../calls-the-kernel-settles.md).

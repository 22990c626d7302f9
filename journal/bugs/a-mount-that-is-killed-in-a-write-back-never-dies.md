# A mount that is killed while it writes mapped pages back never dies

- Status: fixed
- Test: `tests/bugs/files/served/a-mount-that-is-killed-in-a-write-back-never-dies`
- Rank: 3 (model-labelled)
- Kind: a hang
- Takes: `SIGKILL` to a node's mount process while a rank's stores through a mapping go home
- Shows: one thread stays in `fuse_reverse_inval_inode`, deaf to signals. It holds the FUSE device, so the kernel never fails the write that it waits for. `lab down` then never returns.
- Repeats: in 27 of 48 runs of `mapped-output-is-silently-lost-on-a-full-disk`, when that script ended its lab as soon as `run` had failed. In 0 of 24 once it waited for the agent to end the mount.
- Found by: the full test run.

## Tried

- A guess was that the agent's own ending of the mount strands it. The keeper then sent a signal first, on which the mount forced an unmount. With the lab ended at once, 16 of 32 runs still hung. With the wait, none of 24 hung, with or without the change. It was dropped, since nothing showed that it helps.
- An outside party that aborts the connection dies with the rest when a batch system or `lab down` kills everything.
- A cloned device for the notifying thread still counts as open, so unread requests would stay.

## The fix

- Cause: a notification is a `write` to the device, so its thread holds the device whatever its descriptor table is.
- Fix: the mount sends none. Every `open` makes the kernel write back and drop a file's pages, so the first thread, which has a table of its own, opens the file. It finds it by number in a directory that nobody else can see, since the real name may be gone or locked. The walk that renews `getcwd` could hang in the same way, and starts from that thread too.
- Cost: two more requests on the node for each refresh of a mapped file. The first one may ask home for the file's size.
- If the script finds the bug, it aborts its own FUSE connections, so nothing stays.

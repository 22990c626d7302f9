# A mount that is killed while it writes mapped pages back never dies

- Status: open
- Rank: 3 (model-labelled)
- Kind: a hang
- Takes: `SIGKILL` to a node's mount process while a rank's stores through a mapping go home
- Shows: one thread stays in `fuse_reverse_inval_inode`, deaf to signals. It holds the FUSE device, so the kernel never fails the write that it waits for. `lab down` then never returns.
- Repeats: in 27 of 48 runs of `mapped-output-is-silently-lost-on-a-full-disk`, when that script ended its lab as soon as `run` had failed. In 0 of 24 once it waited for the agent to end the mount.
- Found by: the full test run.
- No script: each showing leaves a process that only an abort of its FUSE connection ends.

## Tried

- A guess was that the agent's own ending of the mount strands it. The keeper then sent a signal first, on which the mount forced an unmount. With the lab ended at once, 16 of 32 runs still hung. With the wait, none of 24 hung, with or without the change. It was dropped, since nothing showed that it helps.
- The agent's ending is a `SIGKILL` too, so it may still meet a write-back that waits for home. That was not tried.
- A fix needs a party outside the mount that aborts the connection, or a way to drop pages that does not hold the device.

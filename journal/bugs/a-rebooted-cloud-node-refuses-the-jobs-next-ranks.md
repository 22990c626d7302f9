# After a cloud node's reboot, an elastic job's next spawn there ends the job, and its next join or move is refused

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-rebooted-cloud-node-refuses-the-jobs-next-ranks`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an ordinary fault (a cloud node that holds ranks of an elastic job reboots within the node time-out)
- Promise: E17 (once a fault ends, the job goes on and can be resized)
- Shows: east-0 is rebooted, and the job goes on without its rank. Seconds later `MPI_Comm_spawn` in east fails, and the job ends with 42: "it does not see the job's directory ..., and cannot mount it from home: ", with no cause. With `JOIN=1` a `join` is refused in the same words, also 12 s after the reboot, and so is a `move`. The second try works. A fixed-size job's rollback onto the rebooted node works.
- Repeats: 3 of 3 spawns, 8 of 8 joins and 1 of 1 moves; the control (only the rank is killed) is right for a spawn and a join.
- The tester's cause: crates/daemons/agent/src/job/mount.rs (read). `recover_mount` adopts the dead keeper of the node's earlier life. `lose_mount` leaves that ended `Mount` in place, and `mount` starts one only if there is none. The node is still one of the job's hosts, so nothing clears it until a refusal drops the node. Dropping the dead's nodes (causes/core.md, 15) would hide this, except where the mount alone dies or the node stays a host.
- The tester's idea for a fix: when a mount has ended and no process of the job is left, drop it, so that the next rank starts a new one.
- Found by: the core tester (a model)

## The fix

The cause was as read. A mount that the agent found at its start, and that turns out to have ended, is dropped and made anew if no process of the job is left on the node.

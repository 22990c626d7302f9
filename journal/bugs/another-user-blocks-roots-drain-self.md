# Any local user can keep root's `drain --self` from reaching the agent

- Status: fixed
- Test: `tests/bugs/security/users/another-user-blocks-roots-drain-self`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile user of a spot node, whose eviction hook runs as root, as the old manual's `nodes.md` allows)
- Promise: S11; the old manual's `nodes.md`, Spot machines
- Shows: user 54321 listens at the abstract name causeway-drain-0, and never answers. Expected: the node is drained. Got: the command waits for its whole deadline, never calls the agent, and exits with 1: "no agent of this user answers on this machine; run this as the agent's user, or as root". The node would be evicted with its ranks.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/fleet/own.rs:57 visits the sockets one after another, in the order of their names, and crates/control/membership-driver/src/drain.rs:100 waits for a line with no time limit. Root calls any user's socket (:97) (read).
- The tester's idea for a fix: visit all at once, each with a short limit. A stranger who answers can also put any name into "free to switch off", and a paused agent holds up the others in the same way (read).
- Found by: the guards tester (a model)

## Fix

The cause was as the tester read it. No visit waits for another, so the node is drained at once, whoever else listens.
One user gets at most 256 of root's descriptors. Nodes are told apart by name and user: before, a stranger who answered with the
real node's name, and said that it was empty, could end the command with 0 while the node still had ranks (read).

A short time limit for each socket, the tester's idea, was not used. A paused agent looks the same as a silent stranger, and passing over it
would call a machine free that has ranks. Nor can root tell a stranger from an agent: any user may run a true agent of a cluster of their own.
So another user can still make root's command wait for its deadline, and end with 4, though the node is drained and emptied.
It then says which user does not answer. Run as the agents' user, the command calls no other user's socket.

- Cost: the command reads `/proc/net/unix` ten times a second while it waits.

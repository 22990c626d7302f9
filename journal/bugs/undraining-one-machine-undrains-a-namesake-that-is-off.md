# Undraining one machine undrains a namesake that is off

- Status: fixed
- Test: `tests/bugs/operations/fleet/undraining-one-machine-undrains-a-namesake-that-is-off`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A drained node takes no ranks, and its mark "outlasts any restart".
- The tester's cause: `aliased_marks` (crates/control/membership/src/coordinator/draining.rs) gives a silent node's mark to any live agent of a like name, even one that was up beside it. `undrain` then deletes the first machine's mark, and names only the second.
- The tester's idea for a fix: Count no agent as an alias if its life began before the marked node fell silent. At least, have `undrain` print each mark that it removes.
`east-0` and `east-0.rack2` are two machines. The first is drained and switched off for repair, whereupon the second counts as drained, which is a recorded cost.
The operator undrains the second. The first boots, and takes a rank.
This is a regression from 1fe4cde9: the build before it and the last release are right. It showed in 2 of 2 runs, and the control is right.

## The fix

The cause was as read. The leader cannot know whether two like names are one machine, so `undrain` removes only the marks that it is given. If a named node would stay under a
silent namesake's mark, it refuses and names that one. The command still adds the name that the cluster file has for the machine, but two names that the file both lists are now two machines, for `drain` too.

The tester's idea was not taken: the leader knows lives only in memory, so an election would have brought the bug back. Membership's `nodes::a_drain_or_stop_covers_an_agent_that_comes_under_a_longer_name` checks the refusal.

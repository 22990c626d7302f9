# After a move, `kill -0` tells a wrapper for good that its ended model lives

- Status: open
- Test: `tests/bugs/user/a-wrapper-that-polls-its-model-never-ends-after-a-move`
- Rank: 2 (model-labelled)
- Group: namespaces
- Found by: a tester (a model)
- Kind: hang
- Trigger: plain use
- Promise: A tree of up to 64 wrappers and children moves and rolls back with its pids, pipes and statuses. A moved job ends with the bits of an undisturbed run.
- Shows: a script runs `model &` and `while kill -0 $!; do ...; done`. The model finishes, and the loop and the job never end, holding the cloud's node. A resume does the same.
- The tester's cause: crates/state/temporary/src/guard/pids.rs:112 takes the model's pid for a rank of the host, and asks whether that member lives. It does: it is the wrapper that asks (read).
- The tester's remedy: let the kernel's answer stand for pids of the caller's own tree; ask after processes, not members.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

# After a move, `kill -0` tells a wrapper for good that its ended model lives

- Status: fixed
- Test: `tests/bugs/migration/processes/a-wrapper-that-polls-its-model-never-ends-after-a-move`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: hang
- Trigger: plain use
- Promise: A tree of up to 64 wrappers and children moves and rolls back with its pids, pipes and statuses. A moved job ends with the bits of an undisturbed run.
- Shows: a script runs `model &` and `while kill -0 $!; do ...; done`. The model finishes, and the loop and the job never end, holding the cloud's node. A resume does the same.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: the keeper asked whether the member lives, which holds while its wrapper or its warden does.
- Fix: it [asks for the process](../a-moved-ranks-numbers.md#pids).
- Kept closed by: `tests/hosts/numbers.rs`

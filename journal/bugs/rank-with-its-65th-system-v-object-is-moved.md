# A rank whose only live System V object was its 65th is moved to another machine

- Status: fixed
- Test: `tests/bugs/migration/processes/rank-with-its-65th-system-v-object-is-moved`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (65 objects at once, of which the first 64 are then removed)
- Promise: V11, V2
- Shows: expected "it uses a System V semaphore set", as with 64. Got a move that is done. The lab's hosts share their System V objects, so the harm on a real node, where the id means nothing or something else, is not shown.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/library/checkpoint/src/system_v.rs:45 drops an object when its 64 slots are full (read; the control agrees).
- The tester's idea for a fix: let the table grow, or remember an overflow and refuse from then on.
- Found by: the known tester (a model)

The table has 1,024 places, and an object that finds none is remembered, and refuses every later move by name.

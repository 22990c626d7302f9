# A replay succeeds with an input that was renamed and changed while it had that open

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-reads-an-input-that-changed-while-it-had-that-open`
- Rank: 2 (model-labelled)
- Group: doubt
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: unusual
- Promise: A replay that sees a changed input before catching up is kept for `resume --feed`, or fails.
- Shows: the first day uses Friday's forcing, with status 0. Without the rename the job is stopped
- The tester's cause: crates/state/access/src/read_set.rs:250 asks `Question::Open`, by which a file that has left its name is unchanged (answer.rs:96)
- The tester's remedy: follow an opened input by descriptor or handle; in doubt the replay has departed
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The watch looked only under the input's name. It now seeks a file that has left its name in the job's directories. See [the design](../gaps-in-the-rule-on-inputs.md#doubt).

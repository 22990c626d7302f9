# Two checks of one input stop its moved reader after a `chmod`

- Status: fixed
- Test: `cargo nextest run -p causeway-temporary two_checks_that_overlap_both_accept_an_inputs_new_mode`
- Rank: 3 (model-labelled)
- Found by: a fixer (a model)
- Promise: A job grows and shrinks with no change to how it is used.
- Shows: a script [changes the mode of a staged input](a-chmod-of-a-staged-input-stops-its-moved-reader.md), and the moved rank closes that file while its keeper's periodic check is under way. The job is stopped and kept, although the bytes are the same.
- Cause: both checks asked with the old seal, and were told that it was broken. The first stored the new one. The second then found the stored seal equal to the original's, and took that to mean that no new seal could explain the change.
- Fix: since 9bea219d a check compares the original's seal with the one that it has asked about.

No script can choose the order of two threads' questions. So the test stands in for the agent, and holds one check's question back until the other has ended.

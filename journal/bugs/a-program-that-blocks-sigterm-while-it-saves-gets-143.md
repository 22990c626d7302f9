# A program that blocks SIGTERM for its last save gets 143, though nobody sent a signal

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-program-that-blocks-sigterm-while-it-saves-gets-143`
- Rank: 2 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: plain use
- Promise: `run` exits with a rank's or abort's code (1 for abort 0), 128 + signal, 143 if cancelled, 127 if unstartable. A stray `SIGTERM` gives 143 even after exit 0; a leftover command gets 10 minutes and then gives 1, unless `--kill-leftovers`.
- Shows: Every rank saves, finalises and returns 0. `run` exits with 143: "exited after a SIGTERM that did not come through `run`".
- The tester's cause: keeper/src/signals.rs:43 takes "caught and blocked at exit" for "ended in the handler" (process.rs:160).
- The tester's remedy: Count a SIGTERM only on evidence that one was delivered, such as a note from the library's handler.
- Repeats at 953f10fe: 2 of 2; control right 2 of 2

## The fix

The tester's cause held. The guess from masks is gone. The library tells the agent when the handler is entered and left. See [Passing signals on](../passing-signals-on.md).

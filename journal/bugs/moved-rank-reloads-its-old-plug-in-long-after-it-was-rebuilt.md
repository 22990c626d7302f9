# For ten minutes after a move, a rank that loads a rebuilt plug-in afresh gets the old one

- Status: fixed
- Test: `tests/bugs/files/served/moved-rank-reloads-its-old-plug-in-long-after-it-was-rebuilt`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use
- Promise: F16, F3, V2 (X37 excuses it)
- Shows: the plug-in is replaced at home, and 5 s later the rank calls `dlclose` and `dlopen`. Expected version 2, as without the move. Got version 1 and status 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/view/sights.rs:16 and :50 hold code that was fetched for an arriving rank for 600 s, also after it has arrived (read).
- The tester's idea for a fix: end the hold when the move is decided.
- Found by: the known tester (a model)

## The fix

The cause was as read. Held code is shown only to the restorer, which the view knows by its thread's name. Ending the hold with the move, as proposed, would have left the node's other ranks with old code while an image arrives. [The decisions](../the-view-proves-its-copies.md).

# Timed results that change places in a replay are missing from a pipe

- Status: open
- Test: `tests/bugs/rollback/timed-results-that-change-places-are-missing-from-a-pipe`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R1, R15
- Shows: [the same loss](results-with-a-time-in-them-are-still-lost-from-the-output.md) with `run | cat`. One result is there twice. The other is only on standard error, after a note, and the status is 0.
- Found by: a fixer (a model), as a sibling

## Why it is open

A pipe cannot be cut back, and such a line cannot be told from the second version of a log's timed line, which must stay off standard output. [Matching replayed output](../matching-replayed-output.md) has the proof.
The two ways out each break something that is promised: print both versions of every line, or hold all output back until no rollback can reach it, which may be an hour.
A file that another process writes too is like a pipe. With `2>&1`, or on a terminal, nothing is missing.

## A second opinion

A reviewer (a model) who had not written the code accepts the proof, but not that no fix is possible: it is a choice between a line twice and a line on standard error alone.
Printing both versions was tried, and failed the independent check, since every timed log then has its replayed steps twice. The reviewer's other idea is untried: print a withheld line late
if a later one is more like the line whose place it took. That would narrow the loss and not end it.

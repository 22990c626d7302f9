# A file that a moved rank writes in a scratch directory that home's nodes share is absent for the ranks there

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a mover's file on a shared disk"
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use, on a site whose `TMPDIR` is on a shared disk, by ranks that pass files through it
- Promise: whoever gets a message sees every change that came before it, or the job stops with the cause
- Shows: rank 1 moved to a cloud and wrote a file. After a barrier rank 0, from another home node, did not find it, and the job exited with 0.
- Cause: ranks check temporary names only with those that began on the same node (read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

A rank that has left such a disk [posts a notice there](../temporary-files.md#notices) before it writes a name. Whoever uses the name asks the nodes of those that the notices and records name, and treats them as former
neighbours. So rank 0 is stopped with the file's name, and locks, listings and removals work as at home. Before the first rank leaves, all nodes that may share the disk begin to check their ranks.

- Other test: [`ranks-that-leave-a-shared-scratch-disk-miss-each-others-names`](ranks-that-leave-a-shared-scratch-disk-miss-each-others-names.md).
- Cost: a moved rank asks home before each new name there, and waits through a cut. A name that many moved ranks write costs a question to each of their nodes. That was not measured beyond three nodes.
- Left, by reading: notices are lost while every home node of the job is switched off. A rank that is started later, on a node that had none, is checked from the next move of a rank that has never moved.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.

# A resumed rank is stopped for a temporary directory that it has removed

- Status: fixed
- Test: `tests/bugs/files/temporary/a-resumed-rank-is-stopped-for-a-temporary-directory-that-it-has-removed`
- Rank: 2 (model-labelled)
- Group: single
- Found by: the independent check's day of bursts, in a run of the whole suite at 47f4e74e
- Promise: A rank's own temporary files follow it. Only another process's change stops a moved rank.
- Shows: After a suspension, a resumption and a move, the job is stopped and kept, since "another process has changed or removed" a file that only its rank uses. No answer is wrong.
- Cause: The name was a directory when the rank left its first node, and the rank removed it later. The suspension's delivery removed it on the first node too. A delivery marked the files that it removed as unsealed, but not the directories, so the free name passed for another process's removal.
- Repeats: The script shows it at 54a9007f, and its control is right.

## How it was traced

The first suspect was the split of the crate's `Journal` in 37903c63, but its changes to these paths only rename. The second was the lab's one temporary directory for all nodes, which the script does without.
The rank's log lists its five names at each step. Three were in use at its first move, and the one in the message was the only directory among them.

The stop came only with the move after the resumption. When the rank made a file of that name, its keeper asked the first node and dropped the old seal. The next keeper read that seal from the rank's ledger again.

## The fix

A delivery and a rollback both remove a directory through `Journal::remove_directory`, which marks the name first. A directory that holds anything stays and gets no mark, so its removal by another process still stops the rank. So does a file that another process makes under a marked name.

The check could instead have passed over every name that was a directory. That would miss a script's removal of what it takes for the rank's file.

The missing mark also caused [a stop after a late rollback](a-late-rollback-of-a-temporary-directory-stops-a-rank-for-its-own-file.md) and [a directory that was not delivered](a-temporary-directory-that-a-resumed-rank-makes-again-is-not-delivered.md).

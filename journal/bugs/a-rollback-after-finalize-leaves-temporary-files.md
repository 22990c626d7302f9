# A rollback after `MPI_Finalize` leaves temporary files

- Status: fixed
- Test: `tests/bugs/files/temporary/a-rollback-after-finalize-leaves-temporary-files`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: a temporary file made since the snapshot, and the loss of another node after `MPI_Finalize`
- Promise: The old manual's `moving.md`, "A rollback removes what the job made after the snapshot"
- Shows: the replay finds the abandoned timeline's file
- Found by: a fixer (a model), in a run of [another case](a-finished-job-rolls-back-for-a-node-that-it-does-not-need.md)
- Regression: no. 3256a69 has it.

## The cause and the fix

An agent discarded the records of temporary files when a timeline ended in which the job had finished, also if a rollback had ended it. It now keeps them then (`discard_temporary_journal`).

Cost: none.

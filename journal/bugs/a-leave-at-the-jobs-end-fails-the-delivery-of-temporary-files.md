# A leave at the job's end fails the delivery of a moved rank's temporary files

- Status: fixed
- Test: `tests/bugs/files/temporary/a-leave-at-the-jobs-end-fails-the-delivery-of-temporary-files`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model), in one run of the independent check's seed 11
- Promise: A moved rank's temporary files come back to its first node, unless another process has changed them there.
- Shows: That node's last rank leaves, and is gone only after the others' `MPI_Finalize`. The job exits with 1, and blames another process. The files are kept on the rank's last node.
- Cause: A node that a job releases keeps its records while the job runs. But `discard_journal` takes a job that is only ending for over, so the delivery finds files that it does not know.
- Repeats: 3 of 3 at 47ae5043; the control is right.
- Fix: A node that is released from a finishing job keeps its records if a rank that began there is still seated, as it would have a moment sooner.

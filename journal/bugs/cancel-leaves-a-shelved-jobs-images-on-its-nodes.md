# `cancel` leaves a shelved job's images on its nodes

- Status: fixed
- Test: `tests/bugs/recovery/kept/cancel-leaves-a-shelved-jobs-images-on-its-nodes`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a model
- Promise: The old manual's `recovery.md`: "`cancel` gives a shelved job up".
- Shows: The images take the nodes' disks for 72 hours, though nothing can resume them.
- Cause: A closed job has no nodes, so none hears of the cancellation. Only a command that had gathered the images told them to clear their shelves.
- Repeats: 1 of 1.
- Fix: `cancel` tells them too, once the log has the job as cancelled and closed. A node that is silent then keeps its images until its sweep.

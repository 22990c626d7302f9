# A lost cloud node ends a job whose ranks staged one input

- Status: fixed
- Test: `tests/bugs/files/temporary/a-lost-cloud-node-ends-a-job-whose-ranks-staged-one-input`
- Rank: 2 (model-labelled)
- Kind: the job ends, from a snapshot that was called done
- Takes: home nodes that share `$TMPDIR`, a move, a snapshot between staging a file and the next read of it, and a lost cloud node
- Promise: a job with a snapshot survives a lost node; such ranks may all stage a file under one name, and if a rollback brings two writers of a name together the newcomers get an instance (the old manual's `moving.md`)
- Shows: a home rank and a cloud rank copy the same input to `$TMPDIR/mesh`. After a snapshot the cloud node is lost. The rollback fails with `cannot put its temporary file ... on the target: already in use, and no snapshot is left to go back to`, although the copies hold the same bytes. With three cloud nodes it tried only home's, and failed too.
- Repeats: 2 of 2, and in two other forms; the control passes
- The tester's cause: by reading. Twins get one time only when one is read (`reconcile`). Until then the images hold two versions, and ranks that began with one disk get no instance.
- The tester's idea for a fix: on a restore, take a file with the same bytes and mode for the same version, or reconcile twins as a snapshot is staged.
- Regression: no, the last landed code fails in the same way
- Found by: the review tester of dc1cbc21 and 03d27dbb (a model)

## The fix

- Cause: as the tester read it.
- Fix: a restore takes the file that it finds, whatever its time, if that has the same bytes and mode and belongs to a rank that began with the same directory. So does a move.
- Not chosen: to reconcile twins at each snapshot. That asks all their nodes, and fails for one that is open.
- Cost: the arriving rank sees the other copy's time.
- Left, by reading: a snapshot in which the copies differ still cannot be restored onto one disk. The rollback then says so.

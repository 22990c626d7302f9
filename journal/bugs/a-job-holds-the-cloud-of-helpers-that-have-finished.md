# A job holds the cloud of helpers that have finished, and `status` lists only home

- Status: fixed
- Test: `tests/bugs/operations/fleet/a-job-holds-the-cloud-of-helpers-that-have-finished`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: plain use
- Promise: The old manual's `elastic.md`: "Children that then finalise exit at once, and free their nodes"
- Shows: a job at home has spawned helpers in east, which have finished. `status` lists only home, so east is switched off without `shrink`. `run` then waits for east at the job's end, as in any cut.
- Found by: a tester (a model), as a lead with no script

## The fix

- Cause: a snapshot that was taken while a helper ran has that helper's image in east. A world's end calls for no snapshot, so the hold lasted a whole period, which is 125 times a snapshot's cost. Only the JSON form of `status` showed it.
- Fix: by default the next snapshot comes 15 s after the last, if that one has images in a cloud where the job no longer has a rank. `status` names the cloud nodes that a job holds only for snapshots.
- Cost: at most one more snapshot for each that caught a helper in such a cloud.
- Not taken: striking those images at once. The snapshot may need them, and the job would be unprotected until the next.
- What remains: a period that the operator has set is kept, and home's older copy holds its owners until it is refreshed. `status` shows both. A cloud that is switched off while it is held is a cut, which `shrink --abandon` ends.

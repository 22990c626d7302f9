# A leader that was elected in a cut rolls a job back twice

- Status: fixed
- Test: `causeway-sim --offers --seed 311463`, at the commit of the fix. Later changes reshuffle the seeds
- Rank: 3 (model-labelled)
- Group: witness
- Found by: the simulator, in one seed of 55,000
- Promise: a job rolls back only for cause, and `status` names that cause.
- Shows: a home node is lost while a cloud is cut off and the registrars elect a new leader. After the cut the rollback begins again, since an agent "restarted" that never did.
- Cause: (proved) a plan names the life of each agent that restores a rank. The new leader had never heard the cloud's, and the snapshot did not know it, since a rank had moved there with that snapshot.
- Fix: such a plan waits for the cut to heal, as the rollback's first step would have. One that the user asks for with `--abandon` does not wait, or two silent clouds could not be given up one after the other.

Keeping each host's life in the log would avoid the wait, but changes the log's format and gains no time.

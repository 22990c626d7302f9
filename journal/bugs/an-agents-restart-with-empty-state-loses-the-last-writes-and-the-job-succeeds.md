# An agent's restart with an emptied `--state` loses a rank's last writes, and the job gives 0

- Status: fixed
- Test: `tests/bugs/operations/jobs/an-agents-restart-with-empty-state-loses-the-last-writes-and-the-job-succeeds`
- Rank: 1 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Kind: lost data
- Trigger: ordinary fault
- Promise: An agent's restart leaves ranks running, even with emptied `--state`; a duplicate name exits; a panic exits 101. Calls reach home once and in order through relay deaths, cuts and agent restarts; `fsync` means home's disk. It exits 1 for a skipped `MPI_Finalize`, unprotected lost node, failed write or output, or unserved path.
- Shows: A cloud rank writes and closes 12 MB, and exits with 0. The agent restarts. `run` gives 0 and says nothing, and most of `restart` is missing. A race.
- The tester's cause: agent/src/job/mount.rs:159 uses an empty stand-in fence until the mount's keeper has answered. If the rank's keeper says `Finished` first, keepers.rs:113 finds that settled, and the job closes (read).
- The tester's remedy: Let nothing count as settled until the mount's own fence is found.
- Repeats at 953f10fe: 4 of 4; control right 2 of 2

## The fix

The tester's cause held. A restarted agent hears no rank's keeper until the mount's has answered. If the mount has gone with its fence, nothing counts as home. See [Closing a job](../closing-a-job.md).

# A killed agent never dies if it is inside a call to its own mount

- Status: fixed
- Rank: 3 (model-labelled)
- Kind: a hang
- Takes: an agent killed while it takes a snapshot of a rank that has a file of home's open
- Shows: the agent stays a zombie with one thread in the kernel's wait for a FUSE answer. It keeps its state lock, so no new agent starts.
- Found by: `snapshots::a_rank_is_frozen_and_runs_on_after_its_agent_has_lost_its_state`, which hung in 1 of 3 full runs.

## The fix

- Cause: the agent looks at a rank's files through the mount, and the mount reaches home through the agent. The kernel lets no signal end a request that the mount has read.
- Fix: the mount keeps each thread's last request, in `remote/front.rs`, which all requests pass. Twice a second it looks whether the agent is dying, and then fails the requests of its threads.
- Checked by: the unit test in `remote/stranded.rs`, on a mock mount. The race in a whole job was not brought about on purpose.
- Not taken: honouring `FUSE_INTERRUPT`, which needs every pending reply to be reachable by its number, and would also fail the calls of a rank that only got a signal. Making the agent's calls in a child process, which would close the kind but changes every snapshot.

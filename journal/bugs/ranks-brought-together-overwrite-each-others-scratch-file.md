# Ranks that a shrink puts on one node overwrite each other's scratch files, and read each other's data

- Status: fixed
- Test: `tests/moves/sharing.txt`, "a host that comes to another's first node"
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a scratch name that is unique within a node, such as $TMPDIR/spill.$MPI_LOCALRANKID, made and removed at each step; one shrink)
- Promise: V2, V1 (the old manual's `moving.md` refuses a name "already in use on the target", and lists no such limit)
- Shows: each rank should read back what it wrote. After the shrink one reads the other's value ("rank 0 wrote 200 and read 201"); status 0, no warning.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/temporary/saved.rs:157 drops the ledger's names that do not exist at the instant of the move, and placing.rs:96 is the only check for a clash. Afterwards the keeper (crates/state/temporary/src/guard.rs, `before_change`) lets a rank change a file that another member made, though the two began on different nodes (read).
- The tester's idea for a fix: stop the job by name when a rank opens a temporary file that a member from another first node has made; or compare all names that both ledgers ever held, and refuse the move.
- Found by: the moves tester (a model)

## The fix

- Cause: As the tester read it: a clash was looked for only at the instant of the move.
- Fix: Each record names the directory in which its writer began. A rank that uses a file whose writer began in another is stopped by name, before the call runs. See [the design](../temporary-files.md#partings-and-meetings).
- Cost: The job stops where a refusal would have been kinder. Two ranks that take turns with a name, and remove it each time, are not stopped.

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.

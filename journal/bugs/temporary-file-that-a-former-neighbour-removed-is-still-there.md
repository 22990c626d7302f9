# A temporary file that a former neighbour has removed is still there for its writer

- Status: fixed
- Test: `tests/moves/sharing.txt`, "each removes the other's file"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause.
- The tester's cause: `check_sharing` in crates/state/temporary/src/guard/sharing.rs never inquires for `Intent::Remove`, unless a listing has shown the name (read). `rm` is stopped only because it calls stat first. C's remove and Python's os.remove do not.
- The tester's idea for a fix: inquire at a removal unless the rank itself wrote the file, and stop if one of its kin has that name elsewhere.
- Shows: rank 1 writes a flag and moves, and rank 0 writes one afterwards. Each unlinks the other's, as a consumer does. Rank 0's call succeeds on the copy that was left behind, and rank 1's fails with ENOENT. Both writers still find their flags, with status 0. Under stock MPICH both are gone.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

`check_sharing` chose which calls to ask about by what they were likely to mean. The rule is now that every use of a name asks, unless the file there is the rank's own; see
[the journal](../temporary-files.md#one-rule-for-asking). Removing a file that a former neighbour has on another node removes it there. At first it stopped the job, which [ended jobs that tidy up](clearing-the-nodes-scratch-at-the-end-kills-a-job-that-has-grown.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.

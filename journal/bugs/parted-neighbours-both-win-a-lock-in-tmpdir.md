# Two ranks that began on one node both win a lock in $TMPDIR once one has moved

- Status: fixed
- Test: `tests/moves/sharing.txt`, "one winner of each directory"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause.
- The tester's cause: `check_sharing` in crates/state/temporary/src/guard/sharing.rs takes a call that wants a free name to find what it would have found. That holds for the random names of mkstemp, and not for a fixed one (read).
- The tester's idea for a fix: inquire for `mkdir`, `link` and O_EXCL as well, and give EEXIST or stop the job. To spare mkstemp the round trip, tell the kin's nodes afterwards and fail the job on a clash.
- Shows: the ranks of a node choose one of themselves by `mkdir $TMPDIR/lock`, with a barrier between their tries, and the winner appends a record. Stock MPICH gives one record. After rank 1 has moved there are two, with status 0 and no warning.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## The fix

`check_sharing` chose which calls to ask about by what they were likely to mean. The rule is now that every use of a name asks, unless the file there is the rank's own; see
[the journal](../temporary-files.md#one-rule-for-asking). The second `mkdir` gets `EEXIST`, and a second `O_EXCL` stops the job. Asking is not enough when both try at once, as after a barrier, so a keeper
first claims the name (crates/state/temporary/src/guard/claims.rs).

- Other tests: `former_neighbours_that_make_a_directory_at_once_have_one_winner_each_time` and `former_neighbours_take_turns_at_a_directory_that_serves_as_a_lock`.
- The first fix [did not hold under contention](parted-neighbours-that-contend-for-a-lock-both-hold-it.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.

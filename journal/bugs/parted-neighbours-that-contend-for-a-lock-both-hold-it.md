# Parted neighbours that contend for a lock in $TMPDIR still both hold it

- Status: fixed
- Test: `tests/bugs/files/temporary/a-lock-in-tmpdir-is-never-free-again-after-neighbours-part`, and in `tests/moves/sharing.txt` "eight ranks contend for a lock directory"
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: What a rank relied on stays true after a move, or the move is refused, or the job stops with the cause. The old manual's `moving.md`: "only one of them wins a `mkdir`". The fixed parted-neighbours-both-win-a-lock-in-tmpdir comes back by another road.
- The tester's cause: not traced. In `hear` (crates/state/temporary/src/guard/sharing.rs) a loser gets a copy of the winner's directory. `Journal::report` in testimony.rs drops all claimants where it finds a directory, though such a copy binds nobody and is about to be swept. Leases are a second suspect (read).
- The tester's idea for a fix: keep the claimants unless the directory is its writer's own, and test with ranks that contend. Giving the loser EEXIST with no copy would remove the copies altogether.
- Shows: two ranks loop on `mkdir $TMPDIR/lock`, hold it for 20 ms and remove it. After one has moved, both hold it at the same instant in 18 to 44 of 150 steps, with status 0 and no word from `run`.
- Repeats: 4 of 4 runs at 004ef4a; the control is right.
- Regression: no. On the build before (f683c38) and the release 4d4e689 it shows in every step.

## The fix

A report dropped the claims on a name wherever it found a directory, also a copy that bound nobody (read, not traced). The keeper now makes `mkdir` and `rmdir` itself, under a claim that it withdraws afterwards, so no claim is guessed to be over. See [the journal](../a-directory-of-parted-ranks.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.

# unlink succeeds and leaves a file that all ranks staged before a move

- Status: fixed
- Test: `tests/moves/sharing.txt`, "files that all wrote before the move"
- Rank: 1 (model-labelled)
- Kind: Wrong answer
- Takes: Plain use: a shared $TMPDIR, a file that all ranks stage or open as Fortran does, a move, and its removal by rank 0
- Promise: The old manual's `moving.md`: "`unlink` removes it there as well"
- Shows: After `unlink` returns 0, every rank finds the file and reads its old bytes, the remover too. Status 0. So "stage it if it is absent" would keep the old input
- Repeats: 3 of 3 on 77174377. The control passes
- The tester's cause: Read from the code, not proved. The record names rank 0, so `check_sharing` has no doubt, and `check_fork` returns at `Intent::Remove`. The fork stays in the cloud. The notice that `Journal::fork` posts then has home fetch it back
- The tester's idea for a fix: A removal of a forked name calls `remove_elsewhere`, and clears the mark. Check `rename` too
- Regression: Partly. On e5adb7ec and the last landed code only the moved rank still had the file. Now it comes back at home too (0bdefb1b, by reading)
- Found by: a review tester (a model)

## Why it stayed open

The regression is gone, since forks were [undone](parted-neighbours-that-both-change-a-staged-file-each-read-their-own.md#why-it-stayed-open): the file stays removed at home.
The older part is left. The moved rank still finds its copy, because [each of the two takes the file for its own](a-shared-scratch-file-that-two-ranks-wrote-before-a-move-silently-comes-apart.md).

## How it ended

Copies of a temporary file are no longer compared. A directory that the job's nodes share is served, and gives one kernel's answers.
In a host's own, [one table](../one-table-of-claims.md) stops the job before a call that clashes, and hosts that meet have instances.

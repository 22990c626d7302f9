# A replay takes the newest forcing too soon, and succeeds, when tar stages it

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `newest`
- Rank: 2 (model-labelled)
- Kind: wrong answer, status 0
- Takes: a model that takes the newest file, names that differ in letters (`jan.nc`, `feb.nc`), a feed that stages them one by one and gives the directory its source's time, as `tar -x` does, and a node lost before the new snapshot
- Promise: R1; the old manual's `undo.md`, Inputs: "the job fails with both names"
- Shows: the results are from `feb feb`, not `jan feb`. The rollback warns and keeps what it undid, but the job succeeds
- Repeats: 3 of 3; the control passes
- The tester's cause: `has_shown_more` knows a directory by inode, size and mtime. Those are equal at both listings, so the job is taken never to have listed the newcomer, and `jan.nc` leaves the series (read; with `cp`, which leaves the new time, it is caught)
- The tester's idea for a fix: add a directory's ctime to its `Version`, for instance as its `contents`
- Regression: yes, from b4dd50a1: e5adb7ec fails the job with both names. 3256a696 had no check, and is wrong too
- Found by: a review tester (a model)

The same commit lets another replay through, which a ctime would not catch. A job lists `forcing` once, and in each step reads `analysis` if that exists, or else `climatology`.
Its wrong replay ends with 1 on e5adb7ec and now with 0 (one run each). The manual's limits cover that, but the fix's page does not name it as a cost.

## The fix

That part of b4dd50a1 is undone: a replay again owes every file that the job had read beside a newcomer, whatever the names and listings. A ctime would have left the second replay wrong.

The cost: [a flag's read fails a right replay](a-read-that-a-passing-flag-caused-fails-a-right-replay.md) again, with the cause, and with nothing lost.

Other test: `a_replay_may_not_leave_out_an_earlier_file_whatever_the_names_and_listings`.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's changes, so a new snapshot follows, and a rollback before that stops with the name. No replay begins.

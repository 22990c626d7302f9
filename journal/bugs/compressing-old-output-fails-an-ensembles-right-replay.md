# Compressing old output fails an ensemble's right replay

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `archived-output`, `numbered-by-listing`
- Rank: 2 (model-labelled)
- Kind: false failure
- Takes: ranks that number their output each at its own pace (`member0.day3`, `member1.day9`) in a directory that they list, a user who compresses old output, a node lost before the new snapshot, and a slower member that passes its old point before a faster one has caught up
- Promise: R1; the old manual's `undo.md`, "You may archive or compress numbered output"
- Shows: status 1, "its replay did not find member1.day1, and has made member0.day4 where the job made member1.day9". No name was used twice, and none of member 0's files was touched
- Repeats: 3 of 3; the control passes
- The tester's cause: `Numbering::follow` calls a name spent if each of its numbers is at most that of any name that has gone, so (0, 4) is spent by (1, 6). The bug's page admits only a job that was about to use an archived name again (read, not proved)
- The tester's idea for a fix: compare only names that differ in one number, and only in a number in which the job's own made names exceed those that have gone. Or fail only for a name that the listing had
- Regression: yes, from b4dd50a1: e5adb7ec and 3256a696 are right
- Found by: a review tester (a model)

## The fix

The cause was as read. A name may count on from those that the job has listed or made: `member0.day4` is above all of member 0's. Such a name no longer fails the job at once.
It does so only if the replay has not made the job's names again at its end, or two hours later. No replay fails that passed before.

Other test: `a_slower_member_may_count_on_while_a_faster_one_catches_up`.

| Option | Verdict |
|---|---|
| Fail only for a name that the listing had | Misses a replay that starts again at 1, which was archived before the snapshot |
| Compare only names that differ in one number | Misses a replay that goes back from `03-06` to `01-01` |
| Pass every name that counts on | Misses a replay that counts on from an old file that the user has left |

The cost: a wrong replay whose names all seem to count on is failed that much later, so an archiver can take its files first.

What is left: a slower member's right replay is still failed if all of its files had gone before the listing, and it had made none since the snapshot. It looks like one that starts again.

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's does change, so a new snapshot follows. A rollback before that stops and names `--feed`, and with that option it runs. Such a stop is no bug: a job whose replay would be wrong makes the same calls.

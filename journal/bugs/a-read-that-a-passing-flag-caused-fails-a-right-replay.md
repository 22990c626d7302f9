# A read that a passing flag caused fails a right replay

- Status: fixed
- Test: `tests/bugs/rollback/a-read-that-a-passing-flag-caused-fails-a-right-replay`
- Rank: 2 (model-labelled)
- Kind: false failure
- Takes: a flag file that makes a rank read a file beside its forcing and is then removed, a new forcing file, and a node lost before the next snapshot
- Promise: R1
- Shows: status 1 with right results, since the replay has not read that file
- Regression: yes, from 89c3f05e
- Found by: the review tester of locks, feeds and scratch (a model)

## The fix

The check for [a replay that takes the newest file](replay-silently-takes-the-newest-forcing-for-an-earlier-step.md) wanted every file read again that the job had read beside a newcomer. But a job can only have chosen a newcomer from a listing that showed it.
A listing now notes its directory's version, as a read does a file's. If all listings saw one version, the job knew the newcomer's name or counted on from another. Then the replay owes only the newcomers, and files whose names differ from theirs in numbers alone.

Other test: `a_replay_may_leave_out_an_unlike_file_if_no_listing_had_shown_the_newcomer`.

| Option | Verdict |
|---|---|
| Go by the names alone | The newest of `monday` and `friday` would be silently wrong |
| Pass a replay that writes the same bytes again | So does a wrong one whose forcing has not yet reached its output |

It costs up to two more records for each listed directory in an interval, and a look at them for each listing.

What is left: a job that lists the directory again after the newcomer has come is still failed for a flag's read, since it makes the calls of one that takes the newest.
One that lists once, takes the newest, and goes on by names such as `jan` and `feb` is no longer caught.

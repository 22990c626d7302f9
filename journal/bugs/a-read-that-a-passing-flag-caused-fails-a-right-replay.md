# A read that a passing flag caused fails a right replay

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`, row `passing-flag`
- Rank: 2 (model-labelled)
- Kind: false failure
- Takes: a flag file that makes a rank read a file beside its forcing and is then removed, a new forcing file, and a node lost before the next snapshot
- Promise: R1
- Shows: status 1 with right results, since the replay has not read that file
- Regression: yes, from 89c3f05e
- Found by: the review tester of locks, feeds and scratch (a model)

## So far

The replay reads the newcomer and not the earlier file, just as [one that takes the newest](replay-silently-takes-the-newest-forcing-for-an-earlier-step.md) does. Without the check that one is silently wrong, which is worse.

| Option | Verdict |
|---|---|
| Owe only files with names like the newcomer's, if all listings saw one version of the directory | Built in b4dd50a1, and undone: [two wrong replays succeeded](replay-takes-the-newest-forcing-too-soon-when-tar-stages-it.md) |
| Go by the names alone | The newest of `monday` and `friday` would be silently wrong |
| Pass a replay that writes the same bytes again | So does a wrong one whose forcing has not yet reached its output |

## How it ended

[The rule on inputs](../validating-inputs.md) has replaced the code above. An answer of this job's does change, so a new snapshot follows. A rollback before that stops and names `--feed`, and with that option it runs. Such a stop is no bug: a job whose replay would be wrong makes the same calls.

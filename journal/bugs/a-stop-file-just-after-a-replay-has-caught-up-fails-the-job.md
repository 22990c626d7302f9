# A STOP file just after a replay has caught up fails the job

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-stop-file-just-after-a-replay-has-caught-up-fails-the-job`
- Rank: 2 (model-labelled)
- Group: catch-up
- Found by: a model that ran the recovery tests with no feed. 11 of 14 failed
- Promise: a `STOP` file needs no option, once a replay has caught up.
- Shows: status 1, and "its results cannot be trusted", though the file came after steps that the lost course never made.
- Cause: the console asks only now and then whether the replay has caught up. If both have happened since it last asked, it cannot tell which came first.

## The fix

A call that would get another answer than the lost course did now waits until the console has looked again. In a cloud that holds for a name that has come or gone. See [the design](../gaps-in-the-rule-on-inputs.md#catching-up).

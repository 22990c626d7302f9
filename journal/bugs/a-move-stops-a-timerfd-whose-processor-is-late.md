# A move could stop a timerfd whose processor is late

- Status: fixed
- Test: `tests/bugs/migration/processes/a-move-stops-a-timerfd-whose-processor-is-late`
- Rank: 2 (model-labelled)
- Group: single
- Found by: a fixer (a model)
- Promise: Timers and event loops survive a move.
- Shows: Not seen in a job: the script passed in 3 of 3 runs without the fix, so it only guards the new code. But on a crowded virtual machine a small program found a due timer unfired for over 5 ms in 62 of 30,963 tries, and once for 36 ms.
- Cause: [The earlier fix](a-move-stops-a-timerfd-that-is-just-due.md) took a one-shot timer for stopped after 5 ms.
- Fix: The stop [sleeps once on each processor](../what-a-pause-keeps.md#a-timerfd-that-is-due) before it believes that.

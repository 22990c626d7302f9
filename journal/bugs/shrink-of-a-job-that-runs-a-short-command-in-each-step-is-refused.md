# A shrink of a job that runs a short command in each step is refused

- Status: fixed
- Test: `tests/bugs/migration/moves/shrink-of-a-job-that-runs-a-short-command-in-each-step-is-refused`
- Rank: 3 (model-labelled)
- Kind: refused resize; a documented limit, but one that the operator cannot time
- Takes: 8 ranks that call system("date") every 200 ms. With 16 ranks and one `true` every 1 to 3 s, the first shrink passed
- Promise: a job can shrink mid-run (brief); "A move waits for a command that is under 20 s old" (the old manual's `moving.md`:52) holds only for background ones
- Shows: Each `shrink --deadline 60` is refused within about a second, with "it has a child process (sh)". In one run `drain --self` took 32 s, more than Google's notice. Snapshots often fail too
- Repeats: 2 of 2, and 11 of 12 shrinks by hand; the control passes
- The tester's cause: `check_process` (checkpoint/src/survey.rs) refuses at any child, and commands are slow in a cloud, so some rank nearly always has one
- The tester's idea for a fix: Wait for a young child, and hold a rank's next fork back while a resize is staged
- Regression: no; 3256a696 does the same
- Found by: the operator tester (a model)

## The cause

A child refused the move at four moments: the planner's survey, the surveys of staging and of preparing (`clear_survey`, three looks 50 ms apart), and the freeze itself.
Waiting at the surveys is not enough, since every mover must also have no child when it is frozen. The freeze would have to wait too (`stop_at_a_good_moment`), with the library's lock held, while
the rank's neighbours stand at their gate, which gives up after `Gate::PATIENCE`. Holding the next fork back instead needs a hook that `system()` passes, and it runs no `pthread_atfork` handler.

## The fix

No hook was needed. A frozen rank stays frozen, so each rank needs one moment with no child, and not all the same one. The survey and the freeze each wait up to 2 s for that, and do not wait twice for one child. This also serves snapshots,
and `vfork`, which a hook would have missed.

The first version waited, and then looked again with the rest of the survey. It failed 1 run of 3, most likely because a command began in between, and a planner asks only once. The wait's own outcome is now the answer. That passed 10 runs of 10, two at a time on four cores.

Left: a command of over 2 s, or commands with no gap between them, still refuse.

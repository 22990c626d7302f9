# Under `timeout`, one SIGTERM can cancel a job that is saving its checkpoint

- Status: fixed
- Test: `tests/bugs/recovery/signals/timeout-cancels-a-job-that-is-saving`
- Rank: 1 (model-labelled)
- Group: signals
- Found by: a tester (a model)
- Kind: lost data
- Trigger: plain use
- Promise: Six signals reach every rank; a second `SIGINT` or `SIGTERM` cancels, a third leaves; under Slurm each comes at least once.
- Shows: `timeout T causeway run ...` ends with 143, "it was cancelled", and 0 of the checkpoint's 20 lines. A race, which took 1 to 39 tries on one core.
- The tester's cause: `timeout` signals its child, and microseconds later its process group. console/src/supervise.rs:129 counts both, since supervise/signals.rs merges repeats only under Slurm.
- The tester's remedy: Everywhere, count like signals within a second as one.
- Repeats at 953f10fe: 3 of 3; control right 2 of 2

## The fix

The tester's cause held. Like interrupts within a second count as one. See [Passing signals on](../passing-signals-on.md).

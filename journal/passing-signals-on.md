# Passing signals on

## The problem

Counts, masks, a flag for the job's life and a process group stood in for who had had which signal, and whether it was ready. Testers (models) showed twelve bugs there.

| Question | The guess | Now |
|---|---|---|
| Is this a second interrupt? | Any second delivery | One that comes over a second after its like |
| Has the log got it? | One try | Repeated under one token |
| Who is due it? | Founders, and whatever ran then | The members that existed then, by their numbers, which a replay gives out again |
| Is the rank ready? | It has a pid | See below |
| Is a keeper's `SIGTERM` the job's? | If the job ever had one | If the job has one within 10 s |
| Did the rank end in its handler? | The signal was caught and blocked at its exit | The library's wrapper has said so |

Only interrupts are merged. A script may send `SIGUSR1`, wait for its effect and send it again within milliseconds.

## Readiness

Only a signal that is older than its process waits. For a new rank it waits for `MPI_Init`, and for a restored one for a handler, each for at most 10 s.
One that a rollback repeats waits 10 minutes for a handler, since the job outlived it once. With no limit, a program without a handler would never die. The log has no times, so the true interval is not known.

## The wrapper

It tells the agent on entry and on return. A note at `exit` and `_exit` alone would have missed an abort or a crash in the handler. So a handler that leaves by `longjmp` counts as never left, and gives 143 unless the signal was the job's.

## Left as they are

Under Slurm a late signal still [comes twice](effects-outside-the-job.md#slurms-signals). The wrapper could drop the second, but cannot tell it from the repeat that a user sends on purpose, and covers only `SIGTERM`.
A clean save in a shutdown still gives 143, for [the same reasons](endings.md) as before. Neither was built again.

# A chain of identical calls is refused after a suspension

- Status: fixed
- Test: `tests/bugs/sites/slurm/a-chain-of-identical-calls-is-refused-after-a-suspension`
- Rank: 2 (model-labelled)
- Group: slurm
- Found by: a reviewer (a model)
- Promise: if all of a script's calls had finished, they run again (the old manual's `deployment.md`).
- Shows: a script makes the same call for each month, and queues itself again. After one month has met the time limit, the next is refused.
- Cause: (proved) a call that had needed several allocations was barred, so that a preemption just after its end could not start it over its own output.
- Fix: a call that the script has repeated before goes on from its own restart files, and is not barred.
- What is left: if the very first month is suspended, the record is the same as that of one long job which was preempted after its end, and so is `SLURM_RESTART_COUNT`. That call is still refused, with nothing lost, and the refusal names `CAUSEWAY_CHAIN=1`.

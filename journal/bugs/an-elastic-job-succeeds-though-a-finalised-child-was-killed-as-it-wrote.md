# An elastic job succeeds though a spawned child was killed as it wrote its result, after `MPI_Finalize`

- Status: fixed
- Test: `tests/bugs/mpi/elastic/an-elastic-job-succeeds-though-a-finalised-child-was-killed-as-it-wrote`
- Rank: 2 (model-labelled)
- Group: closing
- Found by: a tester (a model)
- Promise: An elastic job fails if it loses an unfinished rank after `MPI_Finalize`, when no survivor can make up for it.
- Shows: The result has half its lines, no call of the parent fails, and the job gives 0. Without `--elastic` it gives 137.
- Cause: `bury` in membership/src/event.rs forgives the death of a dismissed member, which makes no epoch and which no survivor can learn of (read).
- Repeats: 3 of 3 at 85f2a334; the control is right. It shows at 953f10fe too.
- Fix: `bury` forgives no dismissed member. The others run on, and the job fails at its end, naming that member.

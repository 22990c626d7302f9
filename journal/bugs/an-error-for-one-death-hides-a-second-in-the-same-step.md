# An error for one death hides a second in the same step

- Status: fixed
- Test: `tests/bugs/mpi/elastic/an-error-for-one-death-hides-a-second-in-the-same-step`
- Rank: 2 (model-labelled)
- Found by: a fixer (a model) by reading, and shown by a tester (a model)
- Promise: A dead rank's share is never missing unnoticed.
- Shows: Two ranks of an elastic job die in one step. A receive from one fails, and the program does that share itself. The barrier drops both and succeeds, and the job gives 0 with 11 of 12 shares.
- Cause: Any error after a death counted as news of all the dead.
- Fix: The error of a send, receive or probe that names a dead peer accounts for that peer alone. The barrier reports class 113 unless one survivor's errors account for all.

The error of a collective call or a wildcard receive stands for every death in its communicator, since it does not let a program make up for one rank alone. It once stood for those outside too, and the script's `group` case lost a share.
At first so did an error that has nothing to do with a death, such as that of `MPI_File_delete` for an absent file, which many programs ignore. A second reader (a model) pointed that out, and the script now makes that call.

**The price:** if one survivor has heard of one death and another of the other, the barrier reports class 113 though nothing is unknown. Their union would need a word in the ballot for each death, and the ballot must stay as long as that of a kept job's ranks.

# Late errors, and where the dead leave the world

Testers (models) found programs that lost a message or a sum although every message had been accounted for. Options with no observation were only reasoned.

## Which call returns an earlier message's error

Any call that communicated used to. mpi4py raises after `MPI_Mprobe` and drops the message, and MPICH's Fortran library stores an index only on success.

| Option | Verdict |
|---|---|
| Return it from a call that then does nothing | Programs were told that the call has done its work, so none retries. A skipped collective call hangs the others |
| Only print it | Programs that deal a task out again would never learn |
| **Blocking sends and barriers, on the message's communicator or the world** | Chosen. They have no results. The world counts because a barrier fails on any other communicator that held the leaver |

mpi4py's `pkl5` sends one object in several calls, so a call from mpi4py's own Python modules returns none.
The cost: a program that makes no blocking send hears of a return at its next barrier, and of class 113 only at `MPI_Finalize`.

That wait lost the error if its rank died meanwhile. Handing it to witnesses would need messages to add and to withdraw each one, so an error that no handler takes is printed as it arrives.
The cost: a line on standard error even for a program that then reads the code. A rank that has a handler, or collects its messages, prints [one line for each leaver](bugs/a-returned-message-vanishes-when-its-sender-dies-before-its-handler-runs.md).

## Which barrier drops the dead

Any did, so a step could deal its work out to four ranks and add it up over three.

| Option | Verdict |
|---|---|
| Count barriers | Survivors that give a step up skip some |
| Only where a leave may happen | `while (failed) MPI_Barrier` would never get its new world |
| **Each survivor votes: where a step begins, or where it is recovering from an error** | Chosen. The ballot grows from 24 to 32 bytes. A call that comes once a step restarts the count of `--elastic=N` |

If one call stands for all of a step's barriers and survivors skip some, nothing shows where the next step begins.

Three guesses in the first version were wrong: that a program which never asks the world for its size has none to go wrong by, that `causeway_pending` may always drop the dead, and that a new loop which asks for the size is the next main loop.

| In a loop that may be either | Verdict |
|---|---|
| Drop the dead | A sum of 900 for 1200 in a step's first inner loop |
| Drop them once all survivors have had an error | In a ring only the neighbours ever get one, so a second main loop would never get its new world |
| Drop them once any has | The same short sum, on a rank that had no error |
| Fail the barrier, and drop them at the next | The same, if the program does not read a barrier's code |
| Count no barrier's error | A loop with no messages would never get its new world |
| **Fail the barrier, drop them at the next, and fail the next collective call too** | Chosen. The last is left out if each survivor has had another error |

One case is left, by reading. A first step that asks for its size *before* any barrier, and then runs an inner loop of them, has the very trace of a main loop. A death or leave there changes the world in mid-step.
Only the manual's rule that a step begins with its barrier excludes it.

Counting a duplicate's size as the world's was rejected: a library's set-up after a set-up barrier would then refuse every leave.

## Waiting for a survivor that has given up

| Option | Verdict |
|---|---|
| Fail every receive on a communicator with a dead member | Fails a master's receives from its sound workers |
| Tell all survivors on entering the barrier | Four million messages at 2,000 ranks |
| **The waiting rank asks its source** | Chosen. Two notes for each wait that is stuck, and none before a death |

A send asks again before it is taken back, since the answer that it has may be older than its envelope, for which a receive may be waiting. An older communicator lacks its member for good, and other threads may use it while their rank
is in a barrier. So there a rank answers only after an error, and only the thread that calls barriers asks. A program may test a receive and keep it open for the next step, so tests fail [only once they persist](bugs/a-death-hangs-a-loop-of-tests-for-a-survivors-halo.md).

## Sends that time out

Both sides of a halo exchange gave their messages up, and each waited for the other's. Withdrawing a send-receive's receive would leave its message for the next step's, so a send-receive now blocks.
`MPI_Waitall` ends at the time-out. A program that waits for its receive alone, before it looks at its send, can still wait for a message that was given up.

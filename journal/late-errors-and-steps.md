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

That left a program with no blocking send to hear of class 113 only at `MPI_Finalize`. A tester lost 20 of 20 tasks so, with status 0.

| More bearers | Verdict |
|---|---|
| Any call that completes a send, with `MPI_ERR_IN_STATUS` for lists | mpi4py drops the objects that a mixed `waitall` received, and Fortran an index or a flag. With `MPI_STATUSES_IGNORE` the class is lost |
| **`MPI_Wait` and `MPI_Waitall` whose active requests are all sends** | Chosen. They have no result. The class itself is their code. That was wrong for mpi4py, whose `sendrecv` ends with such a wait and lost its object in a test, so its waits bear none |
| Only those | A ring of `MPI_Sendrecv`, a mixed `MPI_Waitall` and a master that has dealt its last task are still never told |
| Every barrier | Survivors rely on the one that recovers to succeed |
| **A barrier, if the error waited at the one before and no send has taken any since** | Chosen. A program that sends in each step never sees one there |

A rank that ends with such errors unclaimed exits with 1. An abort was rejected, since it would cost the others what they write after `MPI_Finalize`. So a wrapper that drops its program's status, or `_exit`, hides this failure as it does any other after that call.
The cost showed in the tests: up to 63 of these errors are for messages that did arrive, so a survivor that ends soon after a death must claim them. mpi4py's `allreduce` of objects sends messages of its own, whose errors now reach the program's `Barrier`.

A leaver that was killed between the commit and its dismissal was forgiven, since a failure epoch followed. But it is in no world by then, and its buffers are gone, so now it fails the job as a dismissed one does.

The wait for a bearer lost the error if its rank died meanwhile. Handing it to witnesses would need messages to add and to withdraw each one, so an error that no handler takes is printed as it arrives.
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

## No guess at where a step begins

The rules above, and four refusals of sites that looked doubtful, still left two wrong sums with status 0: [a joiner in mid-step](bugs/joiner-of-a-table-driven-program-is-admitted-in-mid-step.md) and [a leave in a first inner loop](bugs/a-leave-cuts-short-the-first-step-of-a-loop-that-ends-with-its-barrier.md).
Each program has the very trace of a right one. So the user now says where a step begins, and the guesses are deleted: the stacks of `MPI_Comm_size` and `MPI_Bcast`, the list of interpreters, and the reading of call instructions.

| With no word from the user | Verdict |
|---|---|
| Refuse the job | A program that calls `causeway_pending`, or only outlives deaths, needs no count |
| Refuse joins and leaves, and go on guessing for the dead | The same guess, and the same short sum |
| **Refuse joins and leaves, and treat each barrier as one that may lie inside a step** | Chosen. `run` says so as it starts, since a first barrier may be hours away |

Making `--elastic=1` count showed a hole in all counts. If the count never ended at the first barrier's call, as after a set-up barrier, the dead were kept for good, and a loop with no messages got no error. Such a barrier is now one in doubt.

## A death that nobody hears of

A loop with no messages wrote 118 of 120 files and gave 0: the barrier dropped a killed rank, and no call failed.

| The barrier fails | Verdict |
|---|---|
| On each survivor with the fatal handler | Ends a job whose master has handled the death, and whose workers have set no handler |
| Under any handler, if no survivor has had an error | Programs with a handler were promised a barrier that gives them their new world |
| If no survivor has had an error, and one has the fatal handler or is in Python | Built first. A handler that prints and aborts, as PETSc's does, and a program that checks every code, still missed a share with status 0. Its fifth word also made the ballot longer than that of a kept job's ranks |
| **Never. It drops the dead, and then reports class 113 under every handler** | Chosen. That class already means "this call has succeeded, and something earlier is unknown". Whether a rank has had an error is a spare bit of the ballot's first word, which also puts an offer off by one barrier |

No barrier follows a death in the last step. A vote in `MPI_Finalize` would wait for ranks that have given up, so there the first survivor judges alone.

A rank that fails in `MPI_Finalize` must not abort, or the others would lose what they write afterwards. Its exit status alone was hidden by `./model; true`, so it also tells its agent, and waits until that is noted.

At first a leaver with something unclaimed failed the job too. A program that collects its returned messages in every step then failed in a run of 22 orderly resizes:
an earlier leave's messages can come back between its last look and the barrier at which it leaves itself. So such a rank now withholds its vote, as one with an open file does.
The independent check then found the same for two ranks that leave together, if one's messages came back before the other had noticed the epoch. So a leaver is judged as it gathers.

## A leaver that is killed

| Where its death fails the job | Verdict |
|---|---|
| In the event that logs the death | Built first. The same bytes in a stored log then replayed as a failed job |
| There, for jobs of a newer format only | One more meaning of an event that depends on a job's age |
| In new variants of that event | Four events can bury a member |
| **In a `Fail` that the leader logs next** | Chosen. No stored event changes its meaning. The status is 1 where a dismissed leaver's is 137 |

## A leaver's open files

A C leaver's netCDF file had 0 of its 10 records, after three such losses in Python. Each library that the clean-up learnt had brought a new bug.

| Refuse the leave | Verdict |
|---|---|
| If an open file has been written | Buffered bytes leave no trace in the file's size, offset or time |
| **If a named regular file is open for writing, or a pool has tasks** | Chosen. It also catches an input that Fortran has opened with no `action='read'` |
| At once | The file may be closed in the next step. So the leaver only withholds its vote, until the deadline |

To name the option early, the last rank looks at its files at the heads of steps 1, 2, 4 and so on. If all did, 2,000 would print the line.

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

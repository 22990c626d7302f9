# Changing the world inside a barrier

Where no observation is given, a choice was only reasoned. `tests/mpi/elastic.rs` and `sites.rs` run each outcome on a lab, and kill 14 of 18 ranks at
seeded moments in a loop of barriers. It cannot force a given interleaving.

## Agreeing on an offer

Agents hear of an offer at different times. If a rank stopped at the first barrier after it heard, its neighbour
might pass that barrier and wait for it in the next step, for ever. So the barrier is itself the vote: an allreduce of
the greatest and least attempt that the ranks see. Only a unanimous vote makes them stay. It takes one crossing, as a
plain barrier does, and an offer that some have not heard of costs one more step.

## The call site

| Option | Verdict |
|---|---|
| The return address | In Fortran it always lies in MPICH's own library |
| The first address outside the MPI libraries | A program with a barrier wrapper would admit joiners in mid-step, and compute nonsense |
| The frames in the first file outside the MPI libraries | Built first (97e528d), because an interpreter's frames need not repeat. But then all of a Python program's barriers were one site, and so were all that went through a wrapper in a shared library, such as any `PMPI_` profiler |
| **The whole stack, as offsets, with Python's frames in place of the interpreter's** | Chosen |

Python's frames are read through its C interface, found with `dlsym`. Running a line of Python would have been shorter, but
would also have run pending signal handlers inside our call. Since 3.11 the interpreter may make a call from one of two instructions, depending on how far it has specialised
the code, so a frame counts by its line and column.

Our first test used Debian's Python, which is one file. A run of mpi4py on a Python with a shared `libpython` was refused every join, because the
launcher's own frame counted as an unknown interpreter.

Other interpreters give us nothing to go on. We recognise them by their library's name, or by a frame that is in no file,
and refuse their joiners unless the user vouches for the program. At first one that was linked into the program, or was not on the list, went unnoticed.

| Option for those | Verdict |
|---|---|
| Refuse a chain that passes through a `dlopen`ed file | Misses a linked one, and refuses compiled plug-ins |
| Refuse a chain with any call through a pointer | Refuses virtual methods and callbacks |
| **Refuse if one such call also leads to `MPI_Comm_size`, by another function** | Chosen. That is a table of built-in functions, or a foreign-function interface |
| **Refuse a site after which the size is asked only at times** | Also chosen. It catches an interpreter that is a `switch`, and a loop round a barrier. It needs two steps to tell |

What remains is a `switch` whose script asks for the size after each of several barriers. By its stacks and its calls that is
a compiled loop with one barrier.

### Peeled loops

We took it for rare that a compiler copies a call. Then we counted the `MPI_Barrier` calls in gcc 12's output for four small
loops. At `-O2` and `-O3`, the two that test `first` or `step > 0` had two copies. Joiners would wait at a copy that nobody
reaches again, and every join would be refused.

| Option | Verdict |
|---|---|
| Let a first barrier that never recurs stand for the second | A real set-up barrier looks the same, and its joiners would be a barrier out of step |
| Compare the MPI calls and the first buffer that followed each | Built first (97e528d), because it needs nothing from the build. Wrong: see below |
| **Compare file, line and column** | Chosen. It needs `-g`, and a refusal that says so is better than a wrong answer |

The comparison of calls fails on a short program:

    Barrier; Bcast(&step);
    while (...) { Barrier; Bcast(&step); write_my_share(step); }

Both barriers are followed by the same calls on the same variable, so a joiner that waited at the first was admitted at the
second, and never wrote its share of that step. No record of MPI calls can see that, and no later check either, since the joiner is in step from
then on. `first_barrier.c` is this program. Dropping the comparison also took a test of a flag out of every MPI call.

The debugging information is read only when a resize is on offer and the first barrier has not recurred.

### Macros

The barriers in one use of a macro all have the macro's position. We first accepted a copy when exactly one other site shared the
first barrier's position, and had recurred. A macro that holds the short program above passes that test.

| Option | Verdict |
|---|---|
| Read the source, and see that the position holds no macro | The source need not be on any node, and `CHECK(MPI_Barrier(...))` would be refused |
| Line-table discriminators | In gcc 12's output the macro's two barriers have 0 and 3, and the peeled copies all have none. Nothing promises that |
| **See the program leave the statement** | Chosen |

After each new barrier the library keeps the stacks of the next 64 calls of `MPI_Comm_size` and `MPI_Bcast`. If one of them has another
position, at or above the depth where the twins part, the program left the statement and came back to it, so the twins are passes of a loop.
Copies of an inlined function share its entry in the debugging information, which puts that depth inside it.

The rule also admits more. gcc 12 made three copies of the checked barrier in `macros.c`, which "exactly one other" had refused.
A compiler that gave a macro's arguments their own positions would weaken it; gcc does not.

### Where ranks leave

At first a leave took the next barrier, wherever it was. A program with a second barrier in mid-step, for timing say, then grew correctly and shrank at a point
after which it does not ask for its size. Now a leave waits for the barrier that would admit joiners. Two kinds of program have none, and could always shrink: those
with a set-up barrier, and those with a set-up loop of barriers, as for printing in turn. The second kind looks like a main loop until it has been absent for long, hence the factor of 100. That was a guess, and
testers (models) broke it in three ways: in the first step, with a set-up barrier, and with a long inner loop. Each gave a wrong sum.

| Option | Verdict |
|---|---|
| The one recurring barrier that the size follows | In the first step an inner loop recurs before the step's own barrier does |
| Refuse if two such barriers recur | The same, and it refuses programs that are safe at the first of them |
| **The first barrier that the size has followed, or its peeled twin** | Chosen. The program may use that size beyond any later barrier |

The trace "barrier, size, then a loop of barrier and size" is both a set-up barrier and a first step with an inner loop, so it is refused unless the user vouches.
One doubt is left: on its second visit, a site that the size follows only every other time looks like a loop's head.

## A death in mid-barrier

Rank A may pass barrier k while B's part of it fails. The first idea was for B to retry among the survivors, carrying a
count of barriers. But A has gone on to wait for a message that B sends only after barrier k, so A never comes to the retry.

Hence the census. On a failure epoch each survivor's library, in the background if need be, enters an allreduce of how
many barriers it has passed. If anyone passed k, then all had entered it, so B may pass too. Otherwise all survivors
retry it among themselves, and that group becomes the world. A rank that has reported to a census must not then finish
the old barrier, or its report would be false. A second death replaces the census, and the count carries the size of
the reporter's world, so that a rank that is behind takes up the same one.

## Reporting a returned message

Its send has completed, so the error must ride on another call. With `MPI_ERRORS_RETURN` there are two ways.

- *Fail the next call without doing it.* A program that ignores return codes would skip a barrier or a send, and hang.
- **Do the call, then return the error** (chosen). A program might take its own send for failed and repeat it, so the
  error has a class of its own, whose text says that the call succeeded.

At first any call carried the code. But a program examines one error with `MPI_Error_class`, whose own code nobody
reads, and the second returned message would have vanished there. Now only calls that communicate carry it.

Making the barrier wait for the leavers' ledgers would put all returns at one known point. It would also hold every
survivor for the whole drain, to help only programs that lose messages.

## What is cached on the world

At first the world kept all its attributes through a change. A ten-line mpi4py loop then summed 1 over four ranks and got 2:
mpi4py runs its object collectives on a private duplicate, cached as an attribute, which still had the old members. Deleting
every attribute would lose a program's own values. A key with a delete function and no copy function says that its value
belongs to this one communicator, so those are deleted.

## Handing over

One call cannot serve both directions: leavers must give their state before the change, and joiners can take theirs only
after. A transitional communicator of old and new ranks would need routes to members that no epoch holds. Two calls,
*pending* and *adopt*, need nothing new from the protocol: they are the vote and the stay, taken apart.

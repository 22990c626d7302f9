# Standing in for MPICH

## One table

[Fortran and other ABIs](one-table-of-calls.md) came later, from the same table. MPICH 5 exports 707 `MPI_` names and their `PMPI_` twins. Generating them from MPICH's own description files would put a
generator and foreign data in the build. A declarative macro does it instead: an entry is a call's C signature and
its body, and yields up to four symbols. Pointer arguments have types that only a C caller can make and that check for null,
so nearly all entries are safe code.

The first end-to-end run showed why *every* name must exist. The C examples moved and resized, and no Fortran program
would start: MPICH's Fortran library needed the window calls, and then `MPI_Register_datarep`, which nothing calls. A test now
compares our symbols with stock MPICH's and with what its bindings import.

Existing is not enough. We had listed `MPIX_Op_create_x` and the `_errhandler_x` calls as absent extensions. Disassembling conda's
MPICH 5 showed that its Fortran library makes every user operation and error handler through them. MPICH's `mpif.h` tests now run
on that library too.

## One file, three names

conda's binaries carry `DT_RPATH`, and an earlier prototype found that only a preloaded library with the soname `libmpi.so.12`
displaces theirs. Debian's ask for `libmpich.so.12`. Two copies with different sonames could both load into one Python. So
there is one file, always preloaded, and the other names are links, which the loader recognises by inode.

Stable Cargo cannot depend on a shared object, so the bundle's build script runs Cargo again and embeds the result.

## The standard, or MPICH?

Programs were debugged against MPICH, so where the two differ harmlessly we follow MPICH. Its suite found each of these in a
library that was written from the standard:

| We did | MPICH's programs expect |
|---|---|
| `MPI_Waitany` gave the lowest index that was done | The send before the reply to it. A confirmed send ends at nearly the same moment as the reply, so we now give the request that ended first, which also starves none |
| An object's handler was fatal until set | The world's handler as it is at the time of the error |
| A null datatype was an error | It is allowed with a count of 0 |
| `MPI_Waitall` left `MPI_ERROR` alone on success | It is set to 0 |
| `MPI_Cart_sub` with no dimension gave every rank a communicator | Only rank 0 gets one |
| `MPI_Dims_create` gave 20 × 18 × 14 for 5,040 | 21 × 16 × 15. A different grid would change a model's bits |

We depart on purpose for buffered sends. Stock MPICH frees a small message's room at once, so programs attach tiny buffers.
Here it is held for a round trip, so the copies go on the heap, with 64 MiB beyond what was attached.

## Reading the library against the standard

The outside suites passed, so we read both crates beside MPI 4.1 and wrote a case for each suspicion (`corners.c`, `files.c`, `fatal.c` and `large.c` in
`tests/mpi/programs`). Each ran on commit 97e528d and, but for `large.c`, on stock MPICH 4.0.2.

| Case | Before | Stock MPICH |
|---|---|---|
| A rank reads its own collective write, with the visibility hint | Old bytes | Right |
| An error on the world, with `MPI_ERRORS_RETURN` on `MPI_COMM_SELF` only | Returned unseen, and the job succeeded | Fatal |
| `MPI_Abort` in a signal handler, under the library's lock | Hung | Fails an assertion |
| Threads accept at one port | Hung | No ports in Debian's build |
| A connect to a closed port | Waited for its time-out | No ports |
| Detaching one buffer while another's message waits | Hung | No such call |
| A rank runs another MPI program | Hung, and then failed the job | Hangs |
| An operation on a type with absolute addresses and a lower bound of 0 | Asked for 140 TB | Right |
| `MPI_PROC_NULL` in a distributed graph | Error | Accepted |
| `MPI_Comm_create_from_group` across worlds | Error | No spawn |
| A window's attributes, deleted while others still write | Too early | Too early |
| A short read in `external32`; trailing spaces in names; attributes of a failed duplicate | Wrong | Fails the case too |

Suspicions that came to nothing: counts past 2^31 in messages, collectives, windows and files; empty types; negative extents; a rank whose view of a file is empty.

Four of mpi4py's tests had been left out as the tests' own fault. `testIAgree` does start a non-blocking collective before a barrier on one rank
and after it on the others, which MPI forbids. But it passes on MPICH, so real programs may do the same, and numbering the two kinds apart cost nothing. `testJoin` and MPICH's `join` only needed
their two ranks in one domain. Of two `f08` tests that "did not compile", one has a slip in its C helper and the other is not in the default
target. The runner had been skipping any program that was missing; now that is a failure.

Calling most `MPI_` functions with random handles, counts and null pointers, on one rank, before, during and after MPI, gave no panic. Rerunning the outside suites after
sends became cancellable showed two of mpi4py's tests hanging: they cancel a send to themselves, test it once, and take "not done" for "delivered". That is now settled inside `MPI_Cancel`.

We did not build connections between two jobs. Member numbers, segments, routes and the fencing of the dead are all a job's own, and a
move in one job would have to reach the other's ranks. One `run` with both programs gives the same communicators.

## The cost of the layer

One `MPI_Irecv`, `MPI_Isend` and `MPI_Waitall` to self, plus an `MPI_Comm_rank`, under callgrind, with start-up spread over 100,000 rounds:

| | Instructions |
|---|---|
| First version | 5,130 |
| Outcomes handed straight to the caller instead of collected in a list, and fat link-time optimisation | 4,310 |
| No recursion or second look-up when a request is collected | 4,040 |
| Stock MPICH 4.0.2 | 1,530 |

A blocking send that completes at once skips the table of requests, which took an `MPI_Send` and `MPI_Recv` to self from
3,800 instructions to 3,160. The profile that remains is flat, with no function over 8%, so we stopped short of MPICH.

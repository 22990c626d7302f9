# Standing in for MPICH

## One table

MPICH 5 exports 707 `MPI_` names and their `PMPI_` twins. Generating them from MPICH's own description files would put a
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

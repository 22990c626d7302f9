"""As sites.f90, in Python. The two calls of the wrapper that matter share a line."""

import ctypes
import os

WORLD, INT = 0x44000000, 0x4C000405
mpi = ctypes.CDLL("libmpich.so.12")


def synchronise() -> int:
    size = ctypes.c_int()
    mpi.MPI_Barrier(WORLD)
    mpi.MPI_Comm_size(WORLD, ctypes.byref(size))
    return size.value


mpi.MPI_Init(None, None)
done, before = ctypes.c_int(), 0
while not done:
    sizes = [synchronise(), synchronise()]
    sizes += [synchronise() for _ in range(7)]
    assert len(set(sizes)) == 1, "the world changed at the wrong barrier"
    if sizes[0] != before:
        os.write(1, f"ranks {sizes[0]}\n".encode())
    before = sizes[0]
    done.value = os.path.exists("stop")
    mpi.MPI_Bcast(ctypes.byref(done), 1, INT, 0, WORLD)
mpi.MPI_Finalize()

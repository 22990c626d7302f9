"""Each rank appends its number to one temporary file when it is told to. The last in the world reads that."""

import ctypes
import os
import sys
import time

WORLD = 0x44000000
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
rank, size, name = ctypes.c_int(), ctypes.c_int(), os.environ["TMPDIR"] + "/results"
mpi.MPI_Init(None, None)
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
print("running", flush=True)
has_appended = False
while size.value != 1:
    if not has_appended and os.path.exists(f"append-{rank.value}"):
        with open(name, sys.argv[1]) as file:
            file.write(str(rank.value))
        has_appended = True
        print("appended", rank.value, flush=True)
    time.sleep(0.05)
    mpi.MPI_Barrier(WORLD)
    mpi.MPI_Comm_size(WORLD, ctypes.byref(size))
while not os.path.exists("left"):
    mpi.MPI_Barrier(WORLD)
    time.sleep(0.05)
with open(name) as file:
    print("read", file.read())
mpi.MPI_Finalize()

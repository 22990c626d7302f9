"""Each rank runs the first command when it is told to. The last in the world runs the second."""

import ctypes
import os
import subprocess
import sys
import time

WORLD = 0x44000000
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
rank, size = ctypes.c_int(), ctypes.c_int()
mpi.MPI_Init(None, None)
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
print("running", flush=True)
has_run = False
while size.value != 1 or not os.path.exists("left"):
    if not has_run and os.path.exists(f"go-{rank.value}"):
        subprocess.run(sys.argv[1], shell=True, check=True)
        has_run = True
        print("ran", rank.value, flush=True)
    time.sleep(0.05)
    mpi.MPI_Barrier(WORLD)
    mpi.MPI_Comm_size(WORLD, ctypes.byref(size))
subprocess.run(sys.argv[2], shell=True, check=True)
mpi.MPI_Finalize()

"""Each rank writes its result after MPI_Finalize. With an argument, it exits with 0 at a SIGTERM."""

import ctypes
import os
import signal
import sys
import time

mpi, rank = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), ctypes.c_int()
mpi.MPI_Init(None, None)
mpi.MPI_Comm_rank(0x44000000, ctypes.byref(rank))
if len(sys.argv) > 1:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
print("running", flush=True)
while not os.path.exists(f"finalise.{rank.value}"):
    time.sleep(0.02)
print("finalises", flush=True)
mpi.MPI_Finalize()
with open(f"part.{rank.value}", "w") as file:
    file.write("result\n")

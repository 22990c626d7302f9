# Each rank has a helper process, which it tells to stop after its loop.
import ctypes
import multiprocessing
import os
import sys
import time

queue = multiprocessing.Queue()
multiprocessing.Process(target=queue.get, daemon=sys.argv[1] == "daemon").start()
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
WORLD, INT = 0x44000000, 0x4C000405
rank, size, stop = ctypes.c_int(), ctypes.c_int(), ctypes.c_int()
mpi.MPI_Init(None, None)
try:
    while not stop.value:
        mpi.MPI_Barrier(WORLD)
        mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
        mpi.MPI_Comm_size(WORLD, ctypes.byref(size))
        if rank.value == 0:
            print("size", size.value, flush=True)
        stop.value = os.path.exists("end")
        mpi.MPI_Bcast(ctypes.byref(stop), 1, INT, 0, WORLD)
        time.sleep(0.05)
finally:
    queue.put(None)
mpi.MPI_Finalize()

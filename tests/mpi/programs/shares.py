"""As shares.c, with the error handler that mpi4py gives every program, and its exception."""

import ctypes
import os
import signal
import sys
import time

WORLD, ERRORS_RETURN = 0x44000000, 0x54000001
mpi, rank = ctypes.CDLL("libmpich.so.12"), ctypes.c_int()
mpi.MPI_Init(None, None)
mpi.MPI_Comm_set_errhandler(WORLD, ERRORS_RETURN)
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
for step in range(1, 11):
    assert mpi.MPI_Barrier(WORLD) == 0, "the barrier failed"
    if step == int(sys.argv[1]):
        if rank.value == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        while not os.path.exists("go"):
            time.sleep(0.01)
mpi.MPI_Finalize()

import os
import signal
import sys
import time

from mpi4py import MPI

signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
rank = MPI.COMM_WORLD.Get_rank()
with open(f"result.{rank}", "w") as out:
    if rank == 1:
        print("ready", os.getpid(), flush=True)
    for step in range(40):
        print(step, file=out)
        time.sleep(0.1)

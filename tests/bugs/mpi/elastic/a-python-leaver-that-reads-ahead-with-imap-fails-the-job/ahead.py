"""A pool reads each rank's inputs ahead, and each step takes one, until `stop` exists."""
import multiprocessing.pool
import os
import time

from mpi4py import MPI


def load(step):
    time.sleep(0.05)
    return step


world = MPI.COMM_WORLD
with multiprocessing.pool.ThreadPool(1) as pool:
    for step in pool.imap(load, range(50000)):
        world.Barrier()
        if world.Get_size() == 2 and step == 3 and world.rank == 0:
            print("ready", flush=True)
        if world.bcast(os.path.exists("stop")):
            break

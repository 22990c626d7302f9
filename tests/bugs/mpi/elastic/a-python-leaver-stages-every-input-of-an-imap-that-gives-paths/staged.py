"""A pool fetches each rank's inputs ahead. Each step reads one and removes it, until `stop` exists."""
import multiprocessing.pool
import os
import sys
import time

from mpi4py import MPI


def fetch(step):
    time.sleep(0.05)
    path = f"input.{first_rank}.{step}"
    with open(path, "w") as file:
        file.write("forcing\n")
    return path if sys.argv[1] == "paths" else step


world = MPI.COMM_WORLD
first_rank = world.rank
with multiprocessing.pool.ThreadPool(1) as pool:
    for step, _ in enumerate(pool.imap(fetch, range(50000))):
        world.Barrier()
        os.remove(f"input.{first_rank}.{step}")
        if world.Get_size() == 2 and step == 3 and world.rank == 0:
            print("ready", flush=True)
        if world.bcast(os.path.exists("stop")):
            break

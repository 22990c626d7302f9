"""Each rank uses a pool in each step, and waits for its results, until `stop` exists."""
import multiprocessing
import os
import time

from mpi4py import MPI

world, pool = MPI.COMM_WORLD, multiprocessing.get_context("fork").Pool(1)
step, stops = 0, False
while not stops:
    world.Barrier()
    pool.map(abs, range(world.Get_size()))
    if step == 3 and world.rank == 0:
        print("ready", flush=True)
    stops = world.bcast(os.path.exists("stop"))
    step += 1
    time.sleep(0.05)
pool.close()
pool.join()

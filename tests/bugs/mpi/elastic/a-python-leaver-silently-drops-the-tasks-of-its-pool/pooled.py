"""Each rank hands 20 records to a pool, which writes them in the background. All then idle until `stop` exists."""
import gc
import multiprocessing
import os
import time

from mpi4py import MPI


def save(name, step):
    busy_until = time.process_time() + 0.3  # It compresses a field.
    while time.process_time() < busy_until:
        pass
    with open(name, "a") as file:
        print(step, file=file)


world, pool = MPI.COMM_WORLD, multiprocessing.get_context("fork").Pool(1)
name, step, stops = f"records.{world.rank}", 0, False
while not stops:
    world.Barrier()
    world.Get_size()
    if step < 20:
        pool.apply_async(save, (name, step))
    if step == 21 and world.rank == 0:
        print("ready", flush=True)
    stops = world.bcast(os.path.exists("stop"))
    step += 1
    gc.collect()  # A longer program gets this unasked.
    time.sleep(0.01)
pool.close()
pool.join()

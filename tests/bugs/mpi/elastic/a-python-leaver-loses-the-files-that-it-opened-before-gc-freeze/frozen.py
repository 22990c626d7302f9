import gc
import sys
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
me = world.Get_rank()
with open(f"lines.{me}", "w") as out:
    if sys.argv[1] == "freeze":
        gc.freeze()
    for step in range(1200):
        world.Barrier()
        if world.Get_size() == 1:
            break
        print(step, file=out)
        if (me, step) == (0, 5):
            print("ready", flush=True)
        time.sleep(0.05)

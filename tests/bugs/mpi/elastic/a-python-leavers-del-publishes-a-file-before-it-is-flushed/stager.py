"""Each rank writes a scratch file, which a global object compresses and removes in `__del__`."""
import os
import time

from mpi4py import MPI


class Scratch:
    def __init__(self, name):
        self.name = name

    def __del__(self, system=os.system):
        system(f"gzip {self.name}")


world = MPI.COMM_WORLD
scratch = Scratch(f"records.{world.rank}")
with open(scratch.name, "w") as records:
    step, stops = 0, False
    while not stops:
        world.Barrier()
        print(step, file=records)
        if world.Get_size() == 2 and step == 3 and world.rank == 0:
            print("ready", flush=True)
        stops = world.bcast(os.path.exists("stop"))
        step += 1
        time.sleep(0.01)

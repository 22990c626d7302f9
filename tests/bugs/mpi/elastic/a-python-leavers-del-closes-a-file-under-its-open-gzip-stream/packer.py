"""A global object owns a file, and closes it in `__del__`. The loop writes into that file through gzip."""
import gzip
import os
import time

from mpi4py import MPI


class Output:
    def __init__(self, name):
        self.file = open(name, "wb")

    def __del__(self):
        self.file.close()


world = MPI.COMM_WORLD
output = Output(f"records.{world.rank}.gz")
with gzip.open(output.file, "wt") as records:
    step, stops = 0, False
    while not stops:
        world.Barrier()
        print(step, file=records)
        if world.Get_size() == 2 and step == 3 and world.rank == 0:
            print("ready", flush=True)
        stops = world.bcast(os.path.exists("stop"))
        step += 1
        time.sleep(0.01)

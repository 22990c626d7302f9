"""Each rank keeps its records in global objects, which write them out as the interpreter ends."""
import os
import time

from mpi4py import MPI


class Recorder:
    def __init__(self, name, inner=None):
        self.name, self.inner, self.file = name, inner, os.open(f"records.{world.rank}", FLAGS)

    def __del__(self, write=os.write):
        write(self.file, f"{self.name}\n".encode())
        self.inner = None


FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND
world = MPI.COMM_WORLD
recorder = Recorder("outer", Recorder("inner"))
step, stops = 0, False
while not stops:
    world.Barrier()
    if world.Get_size() == 2 and step == 3 and world.rank == 0:
        print("ready", flush=True)
    stops = world.bcast(os.path.exists("stop"))
    step += 1
    time.sleep(0.01)

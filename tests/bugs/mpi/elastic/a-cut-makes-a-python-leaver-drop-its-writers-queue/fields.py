import os
import time
from concurrent.futures import ThreadPoolExecutor

from mpi4py import MPI


def save(number: int) -> None:
    time.sleep(0.1)
    with open(f"field.{number}", "w") as out:
        print(number, file=out, flush=True)
        os.fsync(out.fileno())


world = MPI.COMM_WORLD
with ThreadPoolExecutor(1) as writer:
    for step in range(1200):
        world.Barrier()
        if world.Get_size() == 1:
            print("alone", flush=True)
            break
        if (world.Get_rank(), step) == (1, 2):
            for number in range(40):
                writer.submit(save, number)
            print("ready", flush=True)
        time.sleep(0.05)

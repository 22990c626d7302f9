import os
import sys
import threading
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
me = world.Get_rank()


def listen() -> None:
    with open(f"commands.{me}", sys.argv[1], buffering=0) as commands:
        commands.read(1)


os.mkfifo(f"commands.{me}")
threading.Thread(target=listen).start()
with open(f"lines.{me}", "w") as out:
    for step in range(1200):
        world.Barrier()
        if world.Get_size() == 1:
            break
        print(step, file=out)
        if (me, step) == (0, 5):
            print("ready", flush=True)
        time.sleep(0.05)
with open(f"commands.{me}", "w") as out:
    out.write("q")

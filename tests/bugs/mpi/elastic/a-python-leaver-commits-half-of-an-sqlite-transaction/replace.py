import os
import sqlite3
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
with sqlite3.connect(f"state.{world.rank}.db") as state:
    state.execute("delete from state")
    for step in range(10**6):
        world.Barrier()
        if world.Get_size() == 2 and step == 3 and world.rank == 0:
            print("ready", flush=True)
        if world.bcast(os.path.exists("stop")):
            break
        time.sleep(0.02)
    state.execute("insert into state values (?)", (step,))

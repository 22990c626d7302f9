import os
import sqlite3
import sys
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
with sqlite3.connect(f"rows.{world.rank}.db") as rows:
    rows.execute("create table steps (number)")
    step = 0
    while True:
        world.Barrier()
        if world.bcast(os.path.exists("stop")) or not world.size:
            break
        step += 1
        if step <= 10:
            rows.execute("insert into steps values (?)", (step,))
        elif step == 11 and world.rank == 0:
            sys.stdout.write("ready\n")
            sys.stdout.flush()
        time.sleep(0.05)

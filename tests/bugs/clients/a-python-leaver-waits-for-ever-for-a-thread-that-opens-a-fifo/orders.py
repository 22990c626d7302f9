import os
import sys
import threading
import time
from pathlib import Path

from mpi4py import MPI

world, listens = MPI.COMM_WORLD, int(sys.argv[1])
orders = Path(f"orders.{world.Get_rank()}")
if listens:
    os.mkfifo(orders)
    threading.Thread(target=orders.read_text).start()
with open(f"result.{world.Get_rank()}", "w") as result:
    step = 0
    while True:
        world.Barrier()
        if world.Get_size() == 1:
            break
        print(step := step + 1, file=result)
        if step == 3:
            print("ready", flush=True)
        time.sleep(0.05)
if listens:
    orders.write_text("stop")

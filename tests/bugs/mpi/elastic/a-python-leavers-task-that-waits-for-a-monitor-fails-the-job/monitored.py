import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from mpi4py import MPI

world = MPI.COMM_WORLD
monitor = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
pool = ThreadPoolExecutor()
if sys.argv[1] == "task":
    pool.submit(monitor.wait)
else:
    threading.Thread(target=monitor.wait).start()
for step in range(3000):
    world.Barrier()
    if world.Get_size() == 1:
        break
    if (world.Get_rank(), step) == (0, 5):
        print("ready", flush=True)
    time.sleep(0.05)
monitor.communicate()

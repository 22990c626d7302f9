"""Each rank has a pool write its frames, and waits for it after the loop. The work lasts beyond the leave."""
import os
import sys
import time
from multiprocessing.pool import ThreadPool

from mpi4py import MPI


def write_frame(number):
    while number and not os.path.exists("shrunk"):
        time.sleep(0.01)
    time.sleep(0.2)
    with open(f"frame.{first_rank}.{number}", "w") as file:
        file.write("frame\n")
    return number if sys.argv[1] == "numbers" else None


world = MPI.COMM_WORLD
first_rank, pool = world.rank, ThreadPool(1)
frames = pool.imap(write_frame, range(20))
if sys.argv[1] != "unread":
    next(frames)
step, size = 0, 2
while size == 2 and not world.allreduce(os.path.exists("stop")):
    world.Barrier()
    size = world.Get_size()
    if step == 3 and world.rank == 0:
        print("ready", flush=True)
    step += 1
    time.sleep(0.01)
open("shrunk", "w").close()
pool.close()
pool.join()

import os
import sys

from mpi4py import MPI

world = MPI.COMM_WORLD
for step in range(6):
    world.Barrier()
    rank, size = world.Get_rank(), world.Get_size()
    if (rank, step) == (0, 0):
        print("ready", flush=True)
    if (rank, step) == (1, 3):
        os.kill(os.getpid(), 9)
    try:
        world.allreduce([0.5] * int(sys.argv[1]))
    except MPI.Exception as error:
        print(f"rank {rank} drops step {step}: class {error.Get_error_class()}", flush=True)

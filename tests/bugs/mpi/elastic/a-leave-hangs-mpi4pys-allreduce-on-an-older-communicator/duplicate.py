import array
import sys
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
own = None
step = 0
while own is None or own.Get_size() == 4:
    world.Barrier()
    rank, size = world.Get_rank(), world.Get_size()
    own = own or world.Dup()
    try:
        if sys.argv[1] == "object":
            own.allreduce(1)
        else:
            own.Allreduce(MPI.IN_PLACE, array.array("i", [1]))
    except MPI.Exception as error:
        print(f"rank {rank} fails with class {error.Get_error_class()}", flush=True)
        own.Free()
        own = None
    step += 1
    if (rank, step) == (0, 3):
        print("ready", flush=True)
    time.sleep(0.05)

import os
import sys

from mpi4py import MPI


def is_late(call, *arguments):
    """Whether the call, which succeeds, reports an earlier message to the dead."""
    try:
        call(*arguments)
    except MPI.Exception as error:
        assert error.Get_error_class() == 113
        return True
    return False


world = MPI.COMM_WORLD
for step in range(6):
    is_late(world.Barrier)
    rank, size = world.Get_rank(), world.Get_size()
    if (rank, step) == (0, 0):
        print("ready", flush=True)
    if (rank, step) == (1, 3):
        os.kill(os.getpid(), 9)
    try:
        world.allreduce([0.5] * int(sys.argv[1]))
    except MPI.Exception as error:
        print(f"rank {rank} drops step {step}: class {error.Get_error_class()}", flush=True)
while is_late(world.send, None, MPI.PROC_NULL):
    pass

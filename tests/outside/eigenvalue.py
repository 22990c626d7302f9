"""Power iteration with mpi4py and numpy, printing every bit of each estimate."""

import time

import numpy
from mpi4py import MPI

ROWS = 200
world = MPI.COMM_WORLD
random = numpy.random.default_rng(world.rank)
block = random.random((ROWS, ROWS * world.size))
vector = numpy.ones(ROWS * world.size)

for step in range(1000):
    # The noise keeps the state of the generator part of the answer.
    part = block @ vector + 1e-9 * random.random(ROWS)
    gathering = world.Iallgather(part, vector)
    norm = world.allreduce(float(part @ part)) ** 0.5
    time.sleep(0.01)
    gathering.Wait()
    vector /= norm
    if world.rank == 0:
        print(step, norm.hex())

assert abs(norm / (ROWS * world.size / 2) - 1) < 0.01
if world.rank == 0:
    print("eigenvalue: ok")

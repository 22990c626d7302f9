"""Diffuses heat round a ring of ranks. Each writes its piece of every fifth step to Zarr."""

import os
import sys
import time

import numpy
import zarr
from mpi4py import MPI

CELLS, RECORDS = 4096, 20000
world = MPI.COMM_WORLD
rank, size = world.rank, world.size
if rank == 0:
    zarr.create_array("history.zarr", shape=(RECORDS, size * CELLS), chunks=(1, CELLS), dtype="f8")
world.Barrier()
history = zarr.open_array("history.zarr", mode="r+")
heat = numpy.random.default_rng(rank).random(CELLS)
left, right = (rank - 1) % size, (rank + 1) % size
for step in range(1, int(sys.argv[1]) + 1):
    before = world.sendrecv(heat[-1], right, source=left)
    after = world.sendrecv(heat[0], left, source=right)
    padded = numpy.concatenate(([before], heat, [after]))
    heat = (padded[:-2] + 2 * heat + padded[2:]) / 4
    if "heavy" in sys.argv:
        for _ in range(2000):
            heat += 0.02 * numpy.sin(130 * heat)
    else:
        time.sleep(0.1)
    if step % 5 == 0:
        history[step // 5, rank * CELLS : (rank + 1) * CELLS] = heat
    if rank == 0:
        print("step", step, flush=True)
    if world.bcast(rank == 0 and os.path.exists("STOP")):
        break

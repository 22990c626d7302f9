"""Writes a netCDF file of the given format from all ranks, and reads another rank's part back."""

import sys

import numpy
from mpi4py import MPI
from netCDF4 import Dataset

STEPS, COLUMNS = 3, 1000
world = MPI.COMM_WORLD


def row(step: int, rank: int) -> numpy.ndarray:
    return numpy.arange(COLUMNS) / 7 + 1e4 * rank + 1e6 * step


with Dataset("field.nc", "w", parallel=True, comm=world, format=sys.argv[1]) as file:
    for name, length in [("time", None), ("y", world.size), ("x", COLUMNS)]:
        file.createDimension(name, length)
    field = file.createVariable("field", "f8", ("time", "y", "x"))
    field.set_collective(True)
    for step in range(STEPS):
        field[step, world.rank, :] = row(step, world.rank)

with Dataset("field.nc", parallel=True, comm=world) as file:
    other = (world.rank + world.size // 2) % world.size
    same = all((file["field"][step, other, :] == row(step, other)).all() for step in range(STEPS))

if not world.allreduce(same, MPI.LAND):
    sys.exit("netcdf: the values that were read differ from those written")
print("netcdf: ok")

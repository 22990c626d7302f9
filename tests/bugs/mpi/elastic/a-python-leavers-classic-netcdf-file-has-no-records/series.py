"""Each rank appends a record a step to a netCDF file of its own, for 20 steps. All then idle until `stop` exists."""
import os
import time

import netCDF4
from mpi4py import MPI

world = MPI.COMM_WORLD
with netCDF4.Dataset(f"series.{world.rank}.nc", "w", format="NETCDF3_64BIT_OFFSET") as series:
    series.createDimension("time", None)
    series.createDimension("x", 100)
    level = series.createVariable("level", "f8", ("time", "x"))
    step, stops = 0, False
    while not stops:
        world.Barrier()
        world.Get_size()
        if step < 20:
            level[step, :] = step
        if step == 21 and world.rank == 0:
            print("ready", flush=True)
        stops = world.bcast(os.path.exists("stop"))
        step += 1
        time.sleep(0.01)

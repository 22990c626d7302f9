"""Adds a day to forcing.nc. For day 0 it makes the file, with the flags of nc_create that follow."""

import ctypes
import ctypes.util
import sys

nc, file, it = ctypes.CDLL(ctypes.util.find_library("netcdf")), ctypes.c_int(), ctypes.c_int()
ref, day = ctypes.byref, int(sys.argv[1])
if day:
    assert not nc.nc_open(b"forcing.nc", 1, ref(file))
else:
    assert not nc.nc_create(b"forcing.nc", int(sys.argv[2], 0), ref(file))
    nc.nc_def_dim(file, b"time", ctypes.c_size_t(0), ref(it))
    nc.nc_def_var(file, b"wind", 4, 1, ref(it), ref(ctypes.c_int()))
    nc.nc_enddef(file)
assert not nc.nc_put_var1_int(file, 0, ref(ctypes.c_size_t(day)), ref(ctypes.c_int(10 + day)))
assert not nc.nc_close(file)
print(nc._name)

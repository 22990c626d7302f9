"""Keeps scratch files in a directory of its own, gives them new names in each step, and lists them."""

import ctypes
import os
import tempfile

WORLD, INT, FILES = 0x44000000, 0x4C000405, 100
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
scratch = tempfile.mkdtemp()
for file in range(FILES):
    open(f"{scratch}/{file}.0", "w").close()
print("ready", flush=True)
age, is_done = 0, ctypes.c_int()
while not is_done.value:
    if os.environ.get("CONTROL") != "1":
        for file in range(FILES):
            os.rename(f"{scratch}/{file}.{age}", f"{scratch}/{file}.{age + 1}")
        age += 1
    assert len(os.listdir(scratch)) == FILES
    is_done.value = os.path.exists("finish")
    mpi.MPI_Bcast(ctypes.byref(is_done), 1, INT, 0, WORLD)
mpi.MPI_Finalize()

"""Works, reads the first day's forcing, and says so with a marker."""

import ctypes
import os
import time
from pathlib import Path

WORLD = 0x44000000
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)


def step() -> None:
    mpi.MPI_Barrier(WORLD)
    time.sleep(0.1)


mpi.MPI_Init(None, None)
print("began", flush=True)
while not Path("go").exists():
    step()
for _ in range(50):
    step()
Path("out/day1").write_text(Path("in/forcing").read_text())
Path("out/day1.done").touch()
while not Path("finish").exists():
    step()
for _ in range(80 if os.environ.get("CONTROL") == "1" else 0):
    step()
mpi.MPI_Finalize()

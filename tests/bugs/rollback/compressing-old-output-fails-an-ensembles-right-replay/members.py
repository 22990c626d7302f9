"""Each rank is a member of an ensemble, and writes a file for each of its days. Member 1 is ahead."""

import ctypes
import os
import time

mpi, rank = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), ctypes.c_int()
mpi.MPI_Init(None, None)
mpi.MPI_Comm_rank(0x44000000, ctypes.byref(rank))
member = rank.value


def write(day):
    with open(f"out/member{member}.day{day}", "w") as file:
        print("member", member, "day", day, file=file)


def wait_for(flag):
    while not os.path.exists(flag):
        time.sleep(0.02)


last = 8 if member else 2
for day in range(1, last + 1):
    write(day)
print("spun up", flush=True)
wait_for("go")
os.listdir("out")
if member == 1:
    wait_for("ready")  # It stands for a day that takes longer in the replay.
write(last + 1)
if member == 0:
    wait_for("on")
    write(last + 2)
mpi.MPI_Barrier(0x44000000)
mpi.MPI_Finalize()

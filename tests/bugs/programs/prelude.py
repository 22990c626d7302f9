import ctypes, os, shutil, sys, threading, time  # noqa: E401, F401 The text that follows this prelude uses them.

mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)


def rest(seconds=0.05):
    mpi.MPI_Barrier(0x44000000)
    time.sleep(seconds)


def is_open(name, alone):
    """Ranks pass a gate together, so that they make equally many barriers. The others wait for one that is alone."""
    exists = os.path.exists(f"{TOP}/gates/{name}")
    mine, least = ctypes.c_int(exists and not alone), ctypes.c_int()
    mpi.MPI_Allreduce(ctypes.byref(mine), ctypes.byref(least), 1, 0x4C000405, 0x58000002, 0x44000000)
    return exists if alone else least.value


def gate(name, quiet=False, alone=False):
    if not quiet:
        print("at", name, flush=True)
    while not is_open(name, alone):
        rest()


def read(name):
    with open(name) as file:
        return file.read()


def write(name, text="", mode="w"):
    with open(name, mode) as file:
        file.write(text)


TOP = os.getcwd()

import atexit
import concurrent.futures
import gzip
import io
import os
import sys
import tarfile
import threading
import time
import zipfile

from mpi4py import MPI


def note(name, text, after=None):
    if after:
        after()
    with open(f"{rank}/{name}", "a") as file:
        print(text, file=file)


world = MPI.COMM_WORLD
world.Set_errhandler(MPI.ERRORS_ARE_FATAL)
rank, last_size = world.Get_rank(), int(sys.argv[1])
os.mkdir(str(rank))
log = MPI.File.Open(world, "log", MPI.MODE_CREATE | MPI.MODE_WRONLY)
log.Write_shared(b"before")
atexit.register(note, "handlers", "third")
atexit.register(world.allgather, 1)
atexit.register(note, "handlers", "second")
atexit.register(lambda: world.allgather(1))
atexit.register(note, "handlers", "first")
pool = concurrent.futures.ThreadPoolExecutor(1)
with (
    io.TextIOWrapper(io.BufferedWriter(gzip.open(f"{rank}/text.gz", "wb"))) as text,
    tarfile.open(f"{rank}/tar", "w|gz") as tar,
    zipfile.ZipFile(f"{rank}/zip", "w") as archive,
    archive.open("member", "w") as member,
):
    threading.Thread(target=note, args=("thread", "done", lambda: time.sleep(2))).start()
    for step in range(10):
        print(step, file=text)
        tar.addfile(tarfile.TarInfo(f"step-{step}"))
        member.write(b"%d" % step)
        pool.submit(note, "pool", step, lambda: time.sleep(0.1))
    print("ready", flush=True)
    while True:
        world.Barrier()
        if world.Get_size() == last_size:
            break
if rank == 1:
    log.Write_shared(b"after")

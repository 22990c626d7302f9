"""No kind of this program writes to a file, so none ever commits."""
import concurrent.futures
import os
import sqlite3
import sys
import time

from mpi4py import MPI


def make_cache():
    cache = sqlite3.connect(":memory:")
    cache.execute("create table seen (id)")
    cache.execute("insert into seen values (1)")
    return cache


world = MPI.COMM_WORLD
database = sqlite3.connect("file:stations.db?mode=ro", uri=True)
if sys.argv[1] == "temporary":
    database.execute("create temp table wanted (id)")
    database.execute("insert into wanted values (1)")
elif sys.argv[1] == "snapshot":
    database.execute("begin")
else:
    worker = concurrent.futures.ThreadPoolExecutor(1)
    cache = worker.submit(make_cache).result()
for step in range(10**6):
    world.Barrier()
    database.execute("select * from stations").fetchall()
    if world.Get_size() == 2 and step == 3 and world.rank == 0:
        print("ready", flush=True)
    if world.bcast(os.path.exists("stop")):
        break
    time.sleep(0.02)

import itertools
import os
import sys
import time

from mpi4py import MPI
from mpi4py.util import pkl5

world, notes, back = MPI.COMM_WORLD, int(sys.argv[1]), []
rank, peer = world.rank, 1 - world.rank


def bear(call, *arguments):
    try:
        call(*arguments)
    except MPI.Exception as error:
        assert error.Get_error_class() == 111
        back.append(error)


def until(call):
    while not (result := call()):
        time.sleep(0.001)
    return result


def done():
    request = world.irecv(source=peer)
    until(request.Get_status)
    return request


for _ in range(notes if rank < 2 else 0):
    world.send("note", 2)
for step in itertools.count():
    bear(world.Barrier)
    if world.size == 2:
        break
    if (rank, step) == (0, 2):
        print("ready", flush=True)
    time.sleep(0.02)
until(lambda: os.path.exists("left"))

for take in [
    lambda: world.recv(source=peer),
    lambda: world.probe(peer) and world.iprobe(peer) and world.improbe(peer).irecv().wait(),
    lambda: world.mprobe(peer).recv(),
    lambda: done().wait(),
    lambda: done().test()[1],
    lambda: MPI.Request.waitall([done()])[0],
    lambda: MPI.Request.waitany([done()])[1],
    lambda: MPI.Request.waitsome([done()])[1][0],
    lambda: MPI.Request.testall([done()])[1][0],
    lambda: MPI.Request.testany([done()])[2],
    lambda: MPI.Request.testsome([done()])[1][0],
]:
    bear(world.send, f"from {rank}", peer)
    assert take() == f"from {peer}"
for comm in world, pkl5.Intracomm(world):
    assert comm.sendrecv(rank, peer, source=peer) == peer
    assert comm.bcast(rank + 1) == 1
    assert comm.allreduce(rank + 1) == 3
    assert comm.scan(1) == rank + 1
    assert comm.allgather(rank) == [0, 1]
    assert comm.scatter([0, 1]) == rank
    assert comm.alltoall([rank, rank]) == [0, 1]
assert world.Dup().size == 2

assert len(back) < notes or not notes
for _ in range(notes):
    bear(world.send, None, MPI.PROC_NULL)
assert len(back) == notes
print("swept")

import sys
import time

from mpi4py import MPI
from mpi4py.util import pkl5


def has_raised(call, *arguments):
    try:
        call(*arguments)
    except MPI.Exception as error:
        assert error.Get_error_class() == 111
        print("raised", flush=True)
        return True
    return False


sys.excepthook = lambda *error: (sys.__excepthook__(*error), world.Abort(1))
world, notes = MPI.COMM_WORLD, int(sys.argv[1])
rank, other = world.Get_rank(), 1 - world.Get_rank()
if rank == 0:
    for note in range(notes):
        world.send(note, 2, tag=9)
    print("ready", flush=True)
while True:
    has_raised(world.Barrier)
    if world.Get_size() < 3:
        break
while rank == 0 and notes and not has_raised(world.send, None, MPI.PROC_NULL):
    time.sleep(0.001)
ways = (
    lambda: world.recv(source=other),
    lambda: world.irecv(source=other).wait(),
    lambda: world.mprobe(other).recv(),
    lambda: MPI.Request.waitany([world.irecv(source=other)])[1],
    lambda: MPI.Request.waitall([world.irecv(source=other)])[0],
)
for number, receive in enumerate(ways):
    send = world.isend(number, other)
    assert receive() == number
    send.wait()
for comm in world, pkl5.Intracomm(world):
    assert comm.sendrecv(rank, other, source=other) == other
    assert comm.bcast(rank, 1) == 1
    assert comm.allgather(rank) == comm.alltoall([rank, rank]) == [0, 1]
    assert (comm.allreduce(1), comm.scan(1), comm.scatter([0, 1])) == (2, rank + 1, rank)
if rank == 0:
    comm.send("in several parts", 1)
else:
    assert comm.recv(source=0) == "in several parts"

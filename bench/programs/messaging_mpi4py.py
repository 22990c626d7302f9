"""The allreduce, halo and strided-halo cases of messaging.c, as an mpi4py program makes them."""

import sys
import time
from collections.abc import Callable

import numpy
from mpi4py import MPI

WORLD = MPI.COMM_WORLD
RANK, RANKS = WORLD.rank, WORLD.size
PEERS = [(RANK - 1) % RANKS, (RANK + 1) % RANKS]

Call = Callable[[int], bool]


def allreduce(words: int) -> Call:
    outgoing, incoming = numpy.ones(words), numpy.ones(words)

    def call(value: int) -> bool:
        outgoing[0] = outgoing[-1] = value + RANK
        WORLD.Allreduce(outgoing, incoming)
        return bool(incoming[0] == incoming[-1] == RANKS * value + RANKS * (RANKS - 1) // 2)

    return call


def ring(words: int, stride: int) -> Call:
    outgoing, incoming = numpy.ones(words * stride), [numpy.ones(words * stride) for _ in PEERS]
    shape = (words, MPI.DOUBLE) if stride == 1 else (1, MPI.DOUBLE.Create_vector(words, 1, stride).Commit())

    def call(value: int) -> bool:
        outgoing[0] = outgoing[-stride] = value + RANK
        requests = [WORLD.Irecv((incoming[side], *shape), peer, side) for side, peer in enumerate(PEERS)]
        requests += [WORLD.Isend((outgoing, *shape), peer, 1 - side) for side, peer in enumerate(PEERS)]
        MPI.Request.Waitall(requests)
        return all(got[0] == got[-stride] == value + peer for got, peer in zip(incoming, PEERS))

    return call


def slowest(call: Call, calls: int) -> float:
    WORLD.Barrier()
    began = MPI.Wtime()
    if not all(map(call, range(calls))):
        print("messaging_mpi4py.py: FAILED: a wrong value arrived", file=sys.stderr, flush=True)
        WORLD.Abort(1)
    return float(WORLD.allreduce(MPI.Wtime() - began, MPI.MAX))


def main() -> None:
    seconds = float(sys.argv[1])
    for label in sys.argv[2:]:
        name, size = label.split(":")
        words, calls = max(1, int(size) // 8), 2
        call = allreduce(words) if name == "allreduce" else ring(words, {"halo": 1, "strided-halo": 2}[name])
        slowest(call, calls)
        while (took := slowest(call, calls)) < seconds / 8:
            calls *= 2
        calls = int(calls * seconds / took) + 4
        if RANK == 0:
            print(f"begin {label}", flush=True)
        took = slowest(call, calls)
        if RANK == 0:
            print(f"end {label} {took / calls * 1e6:.3f} {calls}", flush=True)
        time.sleep(0.15)  # Whoever reads these lines takes its counters now.


main()

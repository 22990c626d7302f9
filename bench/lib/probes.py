"""What separate machines can do without Causeway: plain TCP along a move's and a snapshot's paths, and a disk's rate.

All hosts run this at about the same time. The time of day says which kind of traffic is due, so they need no leader.
"""

import collections
import contextlib
import json
import os
import socket
import struct
import threading
import time
from pathlib import Path

from lib.host_list import Host

PORT = 7399
KINDS = ["neighbours", "out", "back"]
SLOT_SECONDS = 4
# The first and last may be cut short, which leaves a whole one of each kind even for hosts that start a slot apart.
SLOTS = len(KINDS) + 3
STREAMS = 2
BLOCK = os.urandom(256 << 10)
DISK_BYTES = 256 << 20
# A stream may arrive early, since clocks differ. It begins with its slot and with the numbers of the two hosts that it has yet to reach, or -1.
HEADER = struct.Struct("qii")


def slot_now() -> int:
    return int(time.time() / SLOT_SECONDS)


def path(hosts: list[Host], here: Host, kind: str, stream: int) -> list[Host]:
    """Where one of an agent's streams goes. It is empty if that agent sends nothing of this kind."""
    agents = [host for host in hosts if host.role == "agent"]
    own = [host for host in agents if host.domain == here.domain]
    if kind == "neighbours":
        return [own[(own.index(here) + 1 + stream) % len(own)]]
    if (here.domain == "home") != (kind == "out"):
        return []
    far = [host for host in agents if (host.domain == "home") != (here.domain == "home")]
    turn = own.index(here) * STREAMS + stream
    target = far[turn * len(far) // (len(own) * STREAMS)]
    relays = [[host for host in hosts if (host.domain, host.role) == (end.domain, "relay")] for end in (here, target)]
    return [*(choices[turn % len(choices)] for choices in relays), target]


def dial(hosts: list[Host], slot: int, numbers: list[int]) -> socket.socket:
    connection = socket.create_connection((hosts[numbers[0]].address, PORT), SLOT_SECONDS)
    # What is still queued when the slot ends is dropped, and does not take from the next.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.sendall(HEADER.pack(slot, *[*numbers, -1, -1][1:3]))
    return connection


def send(hosts: list[Host], slot: int, way: list[Host]) -> None:
    with contextlib.suppress(OSError), dial(hosts, slot, list(map(hosts.index, way))) as connection:
        while slot_now() <= slot:
            connection.sendall(BLOCK)


def receive(hosts: list[Host], connection: socket.socket, arrivals: list[tuple[int, int]]) -> None:
    with contextlib.suppress(OSError, struct.error), connection, contextlib.ExitStack() as stack:
        slot, *rest = HEADER.unpack(connection.recv(HEADER.size, socket.MSG_WAITALL))
        onward = stack.enter_context(dial(hosts, slot, rest)) if rest[0] >= 0 else None
        buffer = memoryview(bytearray(len(BLOCK)))
        while (size := connection.recv_into(buffer)) and slot_now() <= slot:
            if onward:
                onward.sendall(buffer[:size])
            else:
                arrivals.append((slot, size))


def disk_bytes_per_second(directory: Path) -> float:
    began = time.monotonic()
    with open(directory / "probe", "wb") as file:
        file.writelines([BLOCK] * (DISK_BYTES // len(BLOCK)))
        file.flush()
        os.fsync(file.fileno())
    seconds = time.monotonic() - began
    (directory / "probe").unlink()
    return DISK_BYTES / seconds


def probe(hosts: list[Host], here: Host, state: Path, result: Path) -> None:
    """Writes the disk's rate, and the bytes a second that ended here in each slot."""
    listener = socket.create_server(("", PORT), backlog=1024)
    arrivals: list[tuple[int, int]] = []

    def accept() -> None:
        while True:
            threading.Thread(target=receive, args=(hosts, listener.accept()[0], arrivals), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    for slot in range(slot_now(), slot_now() + SLOTS):
        for stream in range(STREAMS if here.role == "agent" else 0):
            if way := path(hosts, here, KINDS[slot % len(KINDS)], stream):
                threading.Thread(target=send, args=(hosts, slot, way), daemon=True).start()
        time.sleep(max(0.0, (slot + 1) * SLOT_SECONDS - time.time()))
    rates = collections.defaultdict[str, float](float)
    for slot, size in list(arrivals):
        rates[f"{KINDS[slot % len(KINDS)]} {slot}"] += size / SLOT_SECONDS
    result.write_text(json.dumps({"disk": disk_bytes_per_second(state), "received": rates}))

"""Each way to send a datagram, to a port of its own on this node, and to take bytes from an outsider."""

import contextlib
import ctypes
import os
import socket
import struct
import subprocess
import sys
import time

HOST = "127.0.0.1"
QUERY = bytes.fromhex("123401000001000000000000") + b"\4home\0\0\1\0\1"


def by_sendmmsg(sock: socket.socket, port: int) -> None:
    """The first message goes to the name service, so only the second counts."""
    address = struct.Struct("H2s4s8x")
    names = [address.pack(socket.AF_INET, to.to_bytes(2, "big"), socket.inet_aton(HOST)) for to in (53, port)]
    buffers = [ctypes.create_string_buffer(name, len(name)) for name in names]
    query = ctypes.create_string_buffer(QUERY)
    vector = ctypes.create_string_buffer(struct.pack("PN", ctypes.addressof(query), len(QUERY)))
    body = ctypes.addressof(vector), 1
    headers = b"".join(struct.pack("PIPN32x", ctypes.addressof(name), len(name), *body) for name in buffers)
    assert ctypes.CDLL(None).sendmmsg(sock.fileno(), ctypes.create_string_buffer(headers), 2, 0) == 2


def connected(sock: socket.socket, port: int) -> socket.socket:
    sock.connect((HOST, port))
    return sock


def send_each_way(first_port: int) -> None:
    def new() -> socket.socket:
        return socket.socket(type=socket.SOCK_DGRAM)

    with new() as a, new() as b, new() as c, new() as d, new() as e, new() as f:
        a.sendto(b"record", (HOST, first_port))
        b.sendmsg([b"record"], [], 0, (HOST, first_port + 1))
        by_sendmmsg(c, first_port + 2)
        connected(d, first_port + 3).send(b"record")
        os.write(connected(e, first_port + 4).fileno(), b"record")
        os.writev(connected(f, first_port + 5).fileno(), [b"record"])
    subprocess.run(["bash", "-c", f"echo record >/dev/udp/{HOST}/{first_port + 6}"], check=True)


def send_what_may_repeat() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.sendto(QUERY, (HOST, 53))
        sock.sendto(b"<13>line", (HOST, 514))
        connected(sock, 7000)


def receive_each_way(folder: str) -> None:
    os.mkfifo(f"{folder}/made")
    for name in "pipe", "made":
        with open(f"{folder}/{name}", "rb") as pipe:
            assert pipe.read(1)
    for family, address in (socket.AF_INET, (HOST, 7311)), (socket.AF_UNIX, f"{folder}/socket"):
        with socket.socket(family) as server:
            server.bind(address)
            server.listen()
            server.accept()[0].close()
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        sock.bind((HOST, 7312))
        assert sock.recv(1)


def offer_each_way(folder: str) -> None:
    """The outsider's part. It goes round until its lab is taken down."""
    print(os.getpid())
    while True:
        for name in "pipe", "made":
            with contextlib.suppress(OSError), open(os.open(f"{folder}/{name}", os.O_WRONLY | os.O_NONBLOCK), "wb") as pipe:
                pipe.write(b"x")
        for family, address in (socket.AF_INET, (HOST, 7311)), (socket.AF_UNIX, f"{folder}/socket"):
            with contextlib.suppress(OSError), socket.socket(family) as client:
                client.connect(address)
        with socket.socket(type=socket.SOCK_DGRAM) as sock:
            sock.sendto(b"x", (HOST, 7312))
        time.sleep(0.05)


if __name__ == "__main__":
    offer_each_way(sys.argv[1])

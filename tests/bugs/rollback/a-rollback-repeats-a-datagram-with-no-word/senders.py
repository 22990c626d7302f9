"""Each way to send a datagram, to a port of its own on this node."""

import ctypes
import os
import socket
import struct
import subprocess

HOST = "127.0.0.1"


def by_sendmmsg(sock: socket.socket, port: int) -> None:
    """The first message goes to the name service, so only the second counts."""
    address = struct.Struct("H2s4s8x")
    names = [address.pack(socket.AF_INET, to.to_bytes(2, "big"), socket.inet_aton(HOST)) for to in (53, port)]
    buffers = [ctypes.create_string_buffer(name, len(name)) for name in names]
    headers = b"".join(struct.pack("PI52x", ctypes.addressof(name), len(name)) for name in buffers)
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
        sock.sendto(b"query", (HOST, 53))
        sock.sendto(b"line", (HOST, 514))
        connected(sock, 7000)

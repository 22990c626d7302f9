"""Repeats one calculation on two threads, under an event loop, and requires the same bits each time."""

import asyncio
import os
import time

import numpy


def calculate() -> bytes:
    matrix = numpy.random.default_rng(1).random((120, 120))
    return numpy.fft.fft2(numpy.linalg.inv(matrix) @ matrix).tobytes()


def repeat(expected: bytes) -> None:
    while not os.path.exists("stop"):
        assert calculate() == expected
        start = time.monotonic()
        time.sleep(0.002)
        assert time.monotonic() - start >= 0.002


async def main() -> None:
    first = calculate()
    print("ready", flush=True)
    await asyncio.gather(asyncio.to_thread(repeat, first), asyncio.to_thread(repeat, first))


asyncio.run(main())
# An extension module that was not loaded before the moves.
import _decimal  # noqa: E402

assert str(_decimal.Decimal(1) / 8) == "0.125"
print("ok")

"""stop_console.py PATTERN: on the console's host, kills the console as soon as a file matches."""

import glob
import os
import signal
import sys
import time


def words(name):
    try:
        return open(name).read().split("\0")[:2]
    except OSError:
        return []


(console,) = [int(it.split("/")[2]) for it in glob.glob("/proc/[0-9]*/cmdline") if words(it) == ["causeway", "console"]]
print("ready", flush=True)
end = time.time() + 90
while not glob.glob(sys.argv[1]):
    assert time.time() < end
    time.sleep(0.0005)
os.kill(console, signal.SIGKILL)

"""Runs a daemon with stumble.c preloaded. It is started again when it dies, and woken once a pause has outlasted a rollback's patience.

revive.py STUMBLE DIRECTORY COMMAND...
"""

import os
import signal
import sys
import time

STUMBLE, DIRECTORY, *COMMAND = sys.argv[1:]
PAUSE_SECONDS = 6

os.mkdir(DIRECTORY)
environment = os.environ | {"STUMBLE_IN": os.path.abspath(DIRECTORY), "LD_PRELOAD": STUMBLE}
while True:
    daemon = os.posix_spawn(COMMAND[0], COMMAND, environment)
    while os.WIFSTOPPED(os.waitpid(daemon, os.WUNTRACED)[1]):
        time.sleep(PAUSE_SECONDS)
        os.kill(daemon, signal.SIGCONT)
    time.sleep(0.2)

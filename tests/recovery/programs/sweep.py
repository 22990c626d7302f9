"""Fails, kills and pauses a console or agents at each file call of the steps that keep a job. Each job must then finish right, once.

    sweep.py CAUSEWAY PLAY STUMBLE [NODE...]

With nodes it is their agents that stumble, each by the directory of its name. A job then has two, and both get the fault.
Each call gets one of the faults, in the first step that makes it. With SWEEP=all it gets all three, in every step.
"""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, product
from pathlib import Path
from queue import SimpleQueue

CAUSEWAY, PLAY, STUMBLE, *NODES = sys.argv[1:]
STEPS = ["snapshot", "suspend", "resume", "gather"] + ["shelve"] * bool(NODES)
FAULTS = ["fail", "kill", "pause"]
PATIENCE_SECONDS = 90
ACTS = ["line", "append result 1", "half day ", "note ready", "wait go", "say 2", "half day "]
ACTS += ["append result 2", "note midway", "wait end", "say 3", "line", "append result 3"]


class Job:
    def __init__(self, name: str, step: str, call: str, fault: str):
        self.name, self.step, self.what = name, step, f"{fault} at `{call}` in {step}"
        self.top = Path(name).absolute()
        self.place = self.top / "job"
        (self.place / "gates").mkdir(parents=True)
        (self.top / "input").write_text("first\nlast\n")
        self.fault, self.stumblers, self.hosts = f"{fault}:{call}", [self.top], []
        self.environment = os.environ | ({} if NODES else {"STUMBLE_IN": str(self.top), "LD_PRELOAD": STUMBLE})

    def arm(self):
        for stumbler in self.stumblers:
            (stumbler / "calls").write_text("")
            (stumbler / "armed").symlink_to(self.fault)

    def disarm(self):
        for stumbler in self.stumblers:
            (stumbler / "armed").unlink(missing_ok=True)
        self.calls = {call for stumbler in self.stumblers for call in (stumbler / "calls").read_text().splitlines()}

    def begin(self, verb, *words):
        words = [verb, *self.hosts, *words]
        top = self.top
        with open(top / "input") as source, open(top / "out", "a") as out, open(top / "err", "a") as err:
            self.console = subprocess.Popen(
                [CAUSEWAY, *words], stdin=source, stdout=out, stderr=err, cwd=self.place, env=self.environment
            )

    def said(self) -> str:
        return (self.top / "err").read_text()

    def has_ended(self) -> bool:
        return b" ended " in subprocess.run([CAUSEWAY, "status", self.name], capture_output=True, check=False).stdout

    def wait_until(self, is_done):
        """A console that is paused wakes once its job has been given up."""
        while not is_done():
            assert time.monotonic() < self.deadline, f"{self.what}: it hangs or is refused:\n{self.said()[-1500:]}"
            if self.console.poll() is None:
                state = Path(f"/proc/{self.console.pid}/stat").read_text().split()[2]
                if state == "T" and self.has_ended():
                    self.console.send_signal(signal.SIGCONT)
            time.sleep(0.2)

    def hear(self, text: str):
        self.wait_until(lambda: text in self.said() or self.console.poll() is not None)

    def order(self, verb: str) -> bool:
        command = subprocess.Popen([CAUSEWAY, verb, self.name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.wait_until(lambda: command.poll() is not None)
        return command.returncode == 0

    def has_finished(self) -> bool:
        status = self.console.poll()
        if status and self.has_ended():
            self.begin("resume", self.name)
        return status == 0

    def lose_console(self):
        self.console.kill()
        self.console.wait()
        self.wait_until(self.has_ended)

    def play_on_free_nodes(self):
        if not NODES:
            return self.play()
        pair = free_pairs.get()
        self.stumblers, self.hosts = [Path(node) for node in pair], ["--wait=60", "--hosts=" + ",".join(pair)]
        try:
            return self.play()
        finally:
            self.disarm()
            free_pairs.put(pair)

    def play(self):
        self.deadline = time.monotonic() + PATIENCE_SECONDS
        self.begin("run", "--name", self.name, "--feed", "gates", "--snapshots", "3600", "-n", "1", PLAY, *ACTS)
        self.hear("ready")
        self.wait_until(lambda: self.order("snapshot"))
        (self.place / "gates/go").touch()
        self.hear("midway")
        if self.step in ("snapshot", "suspend"):
            self.arm()
            self.order(self.step)
            # Only that shows whether the agents have the snapshot.
            if NODES:
                self.disarm()
                self.lose_console()
        elif self.step == "shelve":
            self.arm()
            self.lose_console()
        else:
            if self.step == "resume":
                self.order("suspend")
            self.lose_console()
            self.arm()
            self.begin("resume", self.name)
            self.hear("runs again")
            self.order("snapshot")
        self.disarm()
        (self.place / "gates/end").touch()
        self.wait_until(self.has_finished)
        found = (self.top / "out").read_text(), (self.place / "result").read_text()
        assert found == ("first\nday 2\nday 3\nlast\n", "1\n2\n3\n"), f"{self.what}: {found}\n{self.said()[-1500:]}"
        print(f"{self.what}: right", flush=True)


def calls_of(step: str) -> list[str]:
    calm = Job(step, step, "", "no fault")
    calm.play_on_free_nodes()
    assert len(calm.calls) >= (3 if NODES else 5), calm.calls
    return sorted(calm.calls)


free_pairs = SimpleQueue()
for pair in zip(NODES[::2], NODES[1::2], strict=True):
    free_pairs.put(pair)
with ThreadPoolExecutor(min(24, 4 * len(os.sched_getaffinity(0)))) as pool:
    points = [(step, call) for step, calls in zip(STEPS, pool.map(calls_of, STEPS), strict=True) for call in calls]
    if os.environ.get("SWEEP") == "all":
        cases = product(points, FAULTS)
    else:
        cases = zip({call: (step, call) for step, call in reversed(points)}.values(), cycle(FAULTS))
    jobs = [Job(f"case{number}", *point, fault) for number, (point, fault) in enumerate(cases)]
    plays = [pool.submit(job.play_on_free_nodes) for job in jobs]
failures = [str(play.exception()) for play in plays if play.exception()]
print(*failures, f"{len(failures)} of {len(jobs)} faults did harm", sep="\n")
sys.exit(bool(failures))

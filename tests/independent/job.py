"""Runs one job through faults and resizes, and leaves all that was said and done in its folder."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

from faults import Faults
from follower import Follower
from lab import DOMAINS, DONE, REFUSED, Lab, eventually
from record import SEND_TIMEOUT_SECONDS, archives

INPUT = "".join(f"{number}," for number in range(10_000))
# Each domain's ranks, for every two of its nodes.
SHAPES = [(2, 2, 1), (6,), (4, 4, 4), (1, 6, 1)]
# A node that sends a little to each of this many others does so by way of a relay.
SCATTERED_NODES = 16

Actor = Callable[["Job", random.Random, threading.Event], None]


@dataclass
class Plan:
    places: dict[str, int]
    is_elastic: bool
    is_deadly: bool
    sends: str
    has_send_timeout: bool
    bytes_max: int
    features: list[str]
    # An order that the client knows, "cancel", or "lose a node".
    ending: str
    has_two_operators: bool = False
    murmurs: bool = False
    snapshots: str = "off"
    loses_nodes: bool = False
    plays_scenes: bool = False
    is_steered_by_files: bool = True
    bursts: bool = False

    @property
    def has_input(self) -> bool:
        """Rank 0 can leave only a job that has none."""
        return not (self.is_elastic and "hand-over" in self.features)

    def without_feeds(self) -> "Plan":
        """A new file would be a changed input, which rightly stops a replay. So a signal ends a job that has one."""
        if not self.loses_nodes:
            return self
        ending = "cancel" if self.ending == "cancel" else "finish"
        return replace(self, is_steered_by_files=False, murmurs=False, ending=ending)

    @staticmethod
    def draw(draws: random.Random, extras: random.Random, nodes_each: int) -> "Plan":
        is_elastic, has_send_timeout = draws.random() < 0.65, draws.random() < 0.2
        possible = ["collect", "baton"] + (["hand-over"] if is_elastic else ["window", "spawn"])
        features = [feature for feature in possible if draws.random() < 0.5]
        others = ["abort", "crash", "kill", "exit", "vanish", "cancel", "lose a node"]
        plan = Plan(
            places={domain: max(1, count * nodes_each // 2) for domain, count in zip(DOMAINS, draws.choice(SHAPES))},
            is_elastic=is_elastic,
            is_deadly=draws.random() < (0.5 if is_elastic else 0.1),
            sends=draws.choice(["confirmed", "buffered"]),
            has_send_timeout=has_send_timeout,
            bytes_max=draws.choice([300, 100_000, 3_000_000]),
            # A stroke that timed out would leave its partner waiting.
            features=features + ([] if has_send_timeout else ["ping-pong"]),
            ending="finish" if draws.random() < 0.65 else draws.choice(others),
        )
        if not (plan.is_deadly or has_send_timeout) and plan.ending == "finish":
            plan.features.append("halo")
        if not plan.is_deadly and plan.ending == "finish":
            plan.features.append("parts")
        if not (is_elastic or has_send_timeout) and draws.random() < 0.5:
            plan.features.append("thread")
        plan.has_two_operators = draws.random() < 0.2
        if len(DOMAINS) * nodes_each > SCATTERED_NODES and draws.random() < 0.8:
            plan.places = dict.fromkeys(DOMAINS, nodes_each)
            plan.murmurs = True
            # A second thread would be waiting all the time.
            plan.features = [feature for feature in plan.features if feature != "thread"]
        # From a stream of their own, so that one more leaves a seed the rest of its jobs and their faults.
        plan.features += ["notes"] * (extras.random() < 0.7) + ["trespass"] * (extras.random() < 0.2)
        if not (is_elastic or plan.is_deadly or plan.ending == "lose a node"):
            plan.snapshots = extras.choice(["off", "auto", "2"])
        plan.features += [feature for feature in ("trees", "forcing") if extras.random() < 0.7]
        return plan

    @staticmethod
    def draw_recovering(draws: random.Random, extras: random.Random, nodes_each: int) -> "Plan":
        while (plan := Plan.draw(draws, extras, nodes_each)).is_elastic or plan.is_deadly or "spawn" in plan.features:
            pass
        plan.features += ["spawn"] * (extras.random() < 0.5)
        # At home, `auto` takes none.
        snapshots = draws.choice(["auto", "2"]) if len(plan.places) > 1 else "2"
        ending = "finish" if plan.ending == "lose a node" else plan.ending
        # A job that a trespass has failed gets no snapshot.
        features = [feature for feature in plan.features if feature != "trespass"]
        return replace(plan, features=features, snapshots=snapshots, loses_nodes=True, ending=ending)

    @staticmethod
    def draw_aimed(draws: random.Random, extras: random.Random, nodes_each: int) -> "Plan":
        return Plan(
            places={"home": 2, "east": 3, "west": 2},
            is_elastic=True,
            is_deadly=True,
            sends="confirmed",
            has_send_timeout=True,
            bytes_max=draws.choice([300, 100_000]),
            features=[feature for feature in ("collect", "hand-over") if draws.random() < 0.5],
            ending="finish",
            plays_scenes=True,
        )

    @staticmethod
    def draw_bursting(draws: random.Random, extras: random.Random, nodes_each: int) -> "Plan":
        possible = ["baton", "window", "ping-pong", "halo", "parts", "notes", "trees", "forcing"]
        return Plan(
            places={"home": 4 * nodes_each},
            is_elastic=False,
            is_deadly=False,
            sends=draws.choice(["confirmed", "buffered"]),
            has_send_timeout=False,
            bytes_max=draws.choice([300, 100_000]),
            features=["ties", "steer"] + [feature for feature in possible if draws.random() < 0.7],
            ending="finish",
            snapshots=draws.choice(["2", "30"]),
            loses_nodes=True,
            bursts=True,
        )


# The jobs that main.rs runs, by kind, seed, number and nodes. Changing how plans are drawn leaves them as they are.
PINNED = {
    ("drawn", 1, 0, 2): Plan(
        places={"home": 1, "east": 6, "west": 1},
        is_elastic=False,
        is_deadly=False,
        sends="confirmed",
        has_send_timeout=True,
        bytes_max=3_000_000,
        features=["collect", "baton", "parts", "notes", "trees", "forcing"],
        ending="finish",
        snapshots="2",
    ),
    ("drawn", 11, 0, 2): Plan(
        places={"home": 2, "east": 2, "west": 1},
        is_elastic=True,
        is_deadly=True,
        sends="buffered",
        has_send_timeout=False,
        bytes_max=100_000,
        features=["baton", "hand-over", "ping-pong", "notes", "trees", "forcing"],
        ending="finish",
        has_two_operators=True,
    ),
    ("recovering", 0, 0, 2): Plan(
        places={"home": 2, "east": 2, "west": 1},
        is_elastic=False,
        is_deadly=False,
        sends="confirmed",
        has_send_timeout=False,
        bytes_max=300,
        features=["collect", "window", "ping-pong", "halo", "parts", "thread", "notes", "forcing"],
        ending="finish",
        snapshots="auto",
        loses_nodes=True,
    ),
}


class Job:
    def __init__(
        self, lab: Lab, client: Path, folder: Path, plan: Plan, round_trip_seconds: float, pipes: bool
    ) -> None:
        self.lab, self.folder, self.plan, self.name = lab, folder, plan, folder.name
        self.logs, self.work = folder / "logs", lab.work / folder.name
        self.faults = Faults(lab, round_trip_seconds, plan.is_deadly)
        self.resizes: list[dict[str, Any]] = []
        self.snapshots: list[dict[str, Any]] = []
        # What is known of each `run` that a `resume` has followed.
        self.lives: list[dict[str, Any]] = []
        self.pipes = pipes or plan.bursts
        self.signalled = float("inf")
        self.logs.mkdir(parents=True)
        self.work.mkdir()
        shutil.copy(client, self.work)
        (folder / "stdin").write_text(INPUT if plan.has_input else "")
        if plan.loses_nodes:
            # East will be abandoned, and a spawn that any snapshot holds would wait for that cut to heal.
            (self.logs / "spawn-not-in-east").touch()
        for number, archive in enumerate(archives()):
            (self.work / f"archive-{number}").write_bytes(archive)
        # Outside all that the job names, and not in /tmp or /var/tmp, which ranks may always write.
        disks = Path(__file__).resolve().parents[2] / "target/tmp"
        disks.mkdir(parents=True, exist_ok=True)
        self.disk = tempfile.TemporaryDirectory(prefix="independent-", dir=disks, ignore_cleanup_errors=True)
        scratch = Path(self.disk.name) / "scratch"
        scratch.mkdir()
        # Beside the job's folder, so that it is each cloud node's own on a lab with private files.
        self.temporary = lab.work / f"{self.name}-temporary"
        self.temporary.mkdir()
        self.follower = Follower(self.logs, folder / "abandoned")

        line = ["run", "--name", self.name, "--label", "--files", str(self.logs), "--sends", plan.sends]
        line += ["--elastic=1", "--leave-unclosed"] * plan.is_elastic
        line += ["--send-timeout", str(SEND_TIMEOUT_SECONDS)] * plan.has_send_timeout
        line += ["--snapshots", plan.snapshots] * lab.has_snapshots
        line += ["--feed", str(self.logs)] if self.lab.has_feeds else []  # Files there begin the scenes.
        line += ["--scratch", str(scratch), "--genv", f"SCRATCH={scratch}"]
        line += ["--scratch", str(self.temporary), "--genv", f"TMPDIR={self.temporary}"]
        line += ["--genv", f"UNNAMED={scratch.parent}"] * ("trespass" in plan.features)
        line += ["--output", "safe"] * plan.bursts
        line += ["--on", ",".join(f"{domain}:{ranks}" for domain, ranks in plan.places.items())]
        line += ["-n", str(sum(plan.places.values())), "./client", str(self.logs), str(plan.bytes_max), *plan.features]
        self._start(line, folder / "stdin", "w")

    def _start(self, line: list[str], source: Path, mode: str) -> None:
        with open(source) as stdin, open(self.folder / "stdout", mode) as stdout:
            with open(self.folder / "stderr", mode) as stderr:
                # A rollback cuts a file back, and must match its replay against what a pipe has had.
                output = subprocess.PIPE if self.pipes else stdout
                self.run = self.lab.start(*line, folder=self.work, stdin=stdin, stdout=output, stderr=stderr)
            self.copier = subprocess.Popen(["cat"], stdin=self.run.stdout, stdout=stdout) if self.pipes else None

    def kept_as(self) -> str:
        return str(re.findall(r"causeway resume ([^\s`]+)", (self.folder / "stderr").read_text())[-1])

    def resume(self, *words: str) -> None:
        if self.copier:
            self.copier.wait()
        self.lab.wait_until_ready()
        epochs = self.lab.ask("epochs", self.name)[1]
        self.lives.append({"status": self.run.poll(), "epochs": epochs, "resumed": time.time(), "words": words})
        self._start(["resume", *words, "--output", "safe"], Path(os.devnull), "a")
        eventually("it runs again", lambda: self.has_ended() or self._steps_since(self.lives[-1]["resumed"]))

    def status(self) -> dict[str, Any]:
        status, answer, _ = self.lab.ask("status", self.name)
        return dict(answer["jobs"][0]) if status == 0 else {}

    def _steps_since(self, began: float) -> int:
        times = re.findall(rb" ([\d.]+) \S+ line ", (self.logs / "0.log").read_bytes()) if any(self.logs.glob("0.log")) else []
        return sum(float(time) > began for time in times)

    def has_ended(self) -> bool:
        return self.run.poll() is not None

    def wait_for_steps(self) -> None:
        """A client prints one line a step, and logs that. Only its log shows a line that is held."""
        if self.plan.bursts:
            began = time.time()
            return eventually("the job takes more steps", lambda: self.has_ended() or self._steps_since(began) > 2)

        def lines() -> int:
            if self.lab.has_defaults:
                return self.follower.count(b" line ")
            return (self.folder / "stdout").read_bytes().count(b"\n")

        enough = lines() + 5 * sum(self.plan.places.values())
        eventually("the job takes more steps", lambda: self.has_ended() or lines() > enough)

    def seats(self) -> list[dict[str, Any]]:
        status, epochs, _ = self.lab.ask("epochs", self.name)
        return [seat for seat in epochs[-1]["ranks"] if seat["world"] == 0] if status == 0 else []

    def resize(self, *words: str, expected: int | None = None, kill_after: float | None = None) -> dict[str, Any]:
        began = time.time()
        status, answer, errors = self.lab.ask(words[0], self.name, *words[1:], kill_after=kill_after)
        resize = {"words": words, "began": began, "ended": time.time(), "status": status, "answer": answer}
        resize |= {"errors": errors, "expected": expected, "occupied": []}
        self.resizes.append(resize)
        return resize

    def resize_at_random(self, draws: random.Random) -> None:
        seats = self.seats()
        if not seats or self.has_ended():
            return
        first, domain, cloud = draws.randrange(len(seats)), draws.choice(DOMAINS), draws.choice(DOMAINS[1:])
        some = seats[first : first + 1 + draws.randrange(1 + len(seats) // 3)]
        ranks, nodes = f"{first}-{first + len(some) - 1}", [seat["node"] for seat in some]
        targets = [node for node in self.lab.nodes if node.startswith(domain)]
        choices = [
            (["move", f"{ranks}:{domain}"], nodes + targets),
            (["move", f"{ranks}:{targets[0]}"], nodes + targets[:1]),
            (["grow", "east", "west", "--spread"], self.lab.nodes),
            (["shrink", cloud], [node for node in self.lab.nodes if node.startswith(cloud)]),
        ]
        if self.plan.murmurs:
            choices += [(["move", f"{first}:{draws.choice(self.lab.nodes)}"], self.lab.nodes), choices[2]] * 4
        else:
            choices.append((["move", f"0-{len(seats) - 1}:{targets[0]}"], [seat["node"] for seat in seats]))
        if self.plan.is_elastic:
            usual = sum(self.plan.places.values())
            choices += [(["join", f"{domain}:{draws.randint(1, 3)}"], targets)] * 2 * (len(seats) < usual + 3)
            choices += [(["leave", ranks], nodes)] * 3 * (len(seats) >= usual)
        words, involved = draws.choice(choices)
        self.faults.announce_resize(involved)
        deadline = ["--deadline", f"{draws.uniform(0.3, 3):.2f}"] if draws.random() < 0.15 else []
        if draws.random() < 0.05:
            # It is in no account, so an epoch that came of it would be nobody's.
            self.lab.ask(words[0], self.name, *words[1:], "--dry-run")
        kill_after = draws.uniform(0.01, 0.4) if draws.random() < 0.1 else None
        resize = self.resize(*words, *deadline, kill_after=kill_after)
        # A spawn, or another operator, may use a node again at any time.
        is_alone = "spawn" not in self.plan.features and not self.plan.has_two_operators
        if resize["status"] == DONE and is_alone:
            released = resize["answer"]["plan"]["released_nodes"]
            if draws.random() < 0.6:
                self.faults.switch_off(released)
            else:
                resize["occupied"] = [node for node in released if self.lab.has_clients(node)]

    def disturb(self, draws: random.Random, seconds: float, more: list[Actor]) -> None:
        end = threading.Event()

        def keep_resizing(draws: random.Random) -> None:
            while not end.wait(draws.uniform(0, 0.8)):
                self.resize_at_random(draws)

        def keep_murmuring(draws: random.Random) -> None:
            while self.plan.murmurs and not end.wait(draws.uniform(0.3, 1.5)):
                (self.logs / "murmur").touch()
                end.wait(draws.uniform(1, 6))
                (self.logs / "murmur").unlink()

        strikes = self.faults.strikes
        with ThreadPoolExecutor() as pool:
            actors = [pool.submit(self.faults.repeat, strike, random.Random(draws.random()), end) for strike in strikes]
            for _ in range(1 + self.plan.has_two_operators):
                actors.append(pool.submit(keep_resizing, random.Random(draws.random())))
            actors.append(pool.submit(keep_murmuring, random.Random(draws.random())))
            actors += [pool.submit(actor, self, random.Random(draws.random()), end) for actor in more]
            try:
                self.run.wait(seconds)
            except subprocess.TimeoutExpired:
                pass
            end.set()
        for actor in actors:
            actor.result()

    def settle(self) -> None:
        def is_settled() -> bool:
            status, answer, _ = self.lab.ask("status", self.name)
            return status == 0 and answer["jobs"][0]["pending"] is None

        self.lab.wait_until_ready()
        eventually("no resize is pending", is_settled)
        self.wait_for_steps()

    def prove_recovery(self, draws: random.Random) -> None:
        """The same steps for every seed, so that each record holds the evidence for each promise."""
        self.settle()
        if seats := self.seats() if not self.has_ended() else []:
            target = "west" if seats[0]["domain"] != "west" else "east"
            # The signal falls on the move, or near it.
            self.signalled = time.time()
            threading.Timer(draws.uniform(0, 0.4), self.run.send_signal, [signal.SIGUSR1]).start()
            self.resize("move", f"0:{target}", expected=None if "spawn" in self.plan.features else DONE)
            self.wait_for_steps()
            if self.plan.is_steered_by_files:
                (self.logs / "linger").touch()
            time.sleep(1)
            outcome = None if "spawn" in self.plan.features else REFUSED
            way = draws.choice([[], ["--one-way"]])
            with self.faults.cutting(target, way):
                self.resize("move", "0:home", expected=outcome)
            (self.logs / "linger").unlink(missing_ok=True)
            self.settle()
        if self.plan.is_elastic and not self.has_ended():
            self.resize("join", "east:2", expected=DONE)
            self.wait_for_steps()
            reads_input = self.plan.has_input and any(seat["member"] == "m0" for seat in self.seats())
            if reads_input:
                self.resize("leave", "0-1", expected=REFUSED)
            self.resize("leave", "1-2" if reads_input else "0-1", expected=DONE)
        self.settle()

    def order(self, order: str) -> None:
        (self.logs / "next").write_text(order)
        os.rename(self.logs / "next", self.logs / "order")

    def end(self, draws: random.Random) -> None:
        def failures() -> int:
            return sum(epoch["change"] == "failure" for epoch in self.lab.ask("epochs", self.name)[1] or [])

        ending, earlier = self.plan.ending, failures()

        def is_mourned() -> None:
            eventually("the death is known", lambda: self.has_ended() or failures() > earlier)
            self.wait_for_steps()

        if self.has_ended():
            return
        if ending == "lose a node":
            self.faults.lose(draws.choice(self.seats())["node"], is_mourned)
        with ThreadPoolExecutor() as pool:
            # A last message that timed out would leave its receiver waiting, and so would a late death.
            may_strike = not (self.plan.has_send_timeout or self.plan.is_deadly)
            troubles = [draws.choice(self.faults.strikes)] * may_strike + [self.resize_at_random]
            last = [pool.submit(trouble, random.Random(draws.random())) for trouble in troubles if draws.random() < 0.5]
            time.sleep(draws.uniform(0, 0.3))
            if ending == "cancel":
                eventually("it is cancelled", lambda: self.lab.ask("cancel", self.name)[0] == DONE or self.has_ended())
            elif ending not in ("finish", "lose a node"):
                self.order(ending)
                is_mourned()
                if self.plan.is_elastic and draws.random() < 0.7:
                    # After a resize the registrars forget what they can. The job's status must outlast that.
                    wait(last)
                    self.resize("join", "home:1")
            if self.plan.is_steered_by_files:
                self.order("finish")
            else:
                self.run.send_signal(signal.SIGUSR2)
        for trouble in last:
            trouble.result()
        eventually("run exits", self.has_ended)

    def save(self, hang: str | None) -> None:
        """Adds what only the driver saw, and the job's files as home has them."""
        self.follower.stop()
        if self.copier and self.has_ended():
            self.copier.wait()
        account = {
            "plan": asdict(self.plan),
            "status": self.run.poll(),
            "hang": hang,
            "crashed": self.lab.crashed(),
            "threads": hang and self.lab.threads(),
            "has_private_files": self.lab.has_private_files,
            "unnamed": self.disk.name,
            "snapshots": self.snapshots,
            "lives": self.lives,
            "signalled": self.signalled,
            "faults": self.faults.events,
            "resizes": self.resizes,
            "epochs": self.lab.ask("epochs", self.name)[1],
            "last_status": self.lab.ask("status", self.name)[1],
        }
        (self.folder / "account.json").write_text(json.dumps(account, indent=1))
        self.disk.cleanup()
        shutil.rmtree(self.temporary)
        for archive in self.work.glob("archive-*"):
            archive.unlink()
        shutil.move(self.work, self.folder / "files")

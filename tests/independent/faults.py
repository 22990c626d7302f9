"""Faults, several at once, most of them aimed at the resize that has just begun."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from lab import DOMAINS, REGISTRARS, Lab, relays

# Well inside the node time-out, even on a loaded machine, and well past it.
BRIEF_SECONDS = 2.5
LETHAL_SECONDS = 14


class Faults:
    def __init__(self, lab: Lab, round_trip_seconds: float, is_deadly: bool) -> None:
        self.lab, self.round_trip_seconds, self.is_deadly = lab, round_trip_seconds, is_deadly
        # Each has hosts of its own, so that one never repairs what another broke.
        self.strikes = [self.strike_links, self.strike_control, self.strike_a_node]
        self.events: list[dict[str, Any]] = []
        self.resize_began = threading.Condition()
        self.involved = lab.nodes
        # Whoever holds a node's lock may break the node, and repairs it before letting go.
        self.locks = {node: threading.Lock() for node in lab.nodes}

    def announce_resize(self, nodes: list[str]) -> None:
        with self.resize_began:
            self.involved = nodes or self.lab.nodes
            self.resize_began.notify_all()

    def repeat(self, strike: Callable[[random.Random], None], draws: random.Random, end: threading.Event) -> None:
        while not end.wait(draws.uniform(0.5, 6)):
            if draws.random() < 0.7:
                with self.resize_began:
                    self.resize_began.wait(2)
                time.sleep(draws.uniform(0, 0.15 + 5 * self.round_trip_seconds))
            strike(draws)

    @contextmanager
    def _noted(self, kind: str, hosts: list[str], **details: Any) -> Iterator[dict[str, Any]]:
        event = {"kind": kind, "hosts": hosts, "began": time.time(), "lethal": False} | details
        self.events.append(event)
        yield event
        event["ended"] = time.time()

    def interrupt(self, kind: str, hosts: list[str], seconds: float, **details: bool) -> None:
        with self.interrupting(kind, hosts, **details):
            time.sleep(seconds)

    @contextmanager
    def interrupting(self, kind: str, hosts: list[str], **details: bool) -> Iterator[None]:
        control, signal = self.lab.control, self.lab.signal_clients
        ways: dict[str, tuple[Callable[[str], object], Callable[[str], object]]] = {
            "kill daemon": (lambda host: control("kill", host, "--daemon"), lambda host: control("start", host)),
            "kill": (lambda host: control("kill", host), lambda host: control("start", host)),
            "wipe": (lambda host: control("kill", host), lambda host: control("start", host, "--wipe")),
            "pause daemon": (lambda host: control("pause", host, "--daemon"), lambda host: control("resume", host)),
            "pause": (lambda host: control("pause", host), lambda host: control("resume", host)),
            "unplug": (self.lab.unplug, self.lab.plug),
            "pause a rank": (lambda host: signal(host, "STOP", 1), lambda host: signal(host, "CONT", 999)),
            "kill a rank": (lambda host: signal(host, "KILL", 1), lambda host: None),
        }
        strike, repair = ways[kind]
        with self._noted(kind, hosts, **details):
            for host in hosts:
                strike(host)
            yield
            for host in hosts:
                repair(host)

    @contextmanager
    def cutting(self, domain: str, options: list[str]) -> Iterator[None]:
        with self._noted("cut", [], domain=domain) as event:
            self.lab.control("cut", domain, *options)
            event["certain_from"] = time.time()
            yield
            event["certain_until"] = time.time()
            self.lab.control("heal")

    def set_round_trip(self, domain: str, milliseconds: int | None) -> None:
        """None is the lab's own."""
        with self._noted("slow link", [domain]):
            for end in ("--from", "--to"):
                self.lab.control(
                    "set", end, domain, "--rtt-ms", str(milliseconds or round(self.round_trip_seconds * 1000))
                )

    def sever(self, node: str, address: str, seconds: float) -> None:
        """Parts a node from one neighbour, while all others still reach both."""
        with self._noted("sever", [node], address=address):
            self.lab.unplug(node, address)
            time.sleep(seconds)
            self.lab.plug(node)

    def strike_links(self, draws: random.Random) -> None:
        domain, other = draws.sample(DOMAINS, 2)
        seconds = draws.uniform(6, 12) if draws.random() < 0.1 else draws.uniform(0, 3)
        choice = draws.randrange(10)
        if choice < 4:
            with self.cutting(domain, draws.choice([[], ["--one-way"]])):
                time.sleep(seconds)
        elif choice < 6:
            with self._noted("bad link", [domain, other]):
                if choice == 4:
                    self.lab.control("cut", domain, other)
                else:
                    self.lab.control("set", "--from", domain, "--loss-percent", "8")
                time.sleep(seconds)
                self.lab.control("set", "--loss-percent", "0.1")
                self.lab.control("heal")
        else:
            hosts = draws.sample(relays(domain), draws.choice([1, 1, 2, 3]))
            self.interrupt(draws.choice(["kill", "wipe", "pause", "unplug"]), hosts, seconds)

    def strike_control(self, draws: random.Random) -> None:
        """The registrars, or the host of `run` and of the resize commands."""
        if draws.random() < 0.25:
            return self.interrupt("unplug", ["home-login"], draws.uniform(0, 3))
        hosts = REGISTRARS if draws.random() < 0.15 else [draws.choice(REGISTRARS)]
        self.interrupt(draws.choice(["kill", "pause", "unplug"]), hosts, draws.uniform(0, 3))
        time.sleep(draws.uniform(0, 4))

    def strike_a_node(self, draws: random.Random) -> None:
        node = draws.choice(self.involved)
        with self.locks[node]:
            if draws.random() < 0.2:
                self.sever(node, draws.choice(self.lab.neighbours(node)), draws.uniform(0, BRIEF_SECONDS))
                time.sleep(BRIEF_SECONDS)
            elif not self.is_deadly or draws.random() < 0.4:
                kind = draws.choice(["kill daemon", "kill daemon", "pause daemon", "pause", "unplug", "pause a rank"])
                self.interrupt(kind, [node], draws.uniform(0, BRIEF_SECONDS))
                # Brief silences must not add up to a long one.
                time.sleep(BRIEF_SECONDS)
            elif draws.random() < 0.75:
                self.interrupt(
                    draws.choice(["kill", "wipe", "kill a rank", "kill a rank"]),
                    [node],
                    draws.uniform(0, 2),
                    lethal=True,
                )
            else:
                kind = draws.choice(["pause", "unplug", "kill daemon"])
                self.interrupt(kind, [node], draws.uniform(9, LETHAL_SECONDS), lethal=True)

    def switch_off(self, nodes: list[str]) -> None:
        """For nodes that a resize has released. It is no excuse for any loss."""
        free = [node for node in nodes if self.locks[node].acquire(blocking=False)]
        self.interrupt("wipe", free, 0, is_released=True)
        for node in free:
            self.locks[node].release()

    def lose(self, node: str, meanwhile: Callable[[], object]) -> None:
        """Kills a node for good, with all else calm, so that the stated time limit applies."""
        with self._noted("kill", [node], lethal=True, is_timed=True):
            self.lab.control("kill", node)
            meanwhile()
            self.lab.control("start", node, "--wipe")

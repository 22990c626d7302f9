"""Measurements at scale, for a lab or for separate machines. Domains are called home, east and west."""

import argparse
import statistics
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from lib.causeway_lab import Job, Lab, Site

WARM_UP_SECONDS = 3


def describe(resize: Any) -> str:
    stall = resize["stall_seconds"]
    stalled = "" if stall is None else f", stall {stall:.2f} s"
    return f"{resize['seconds']:.2f} s{stalled}, {resize['wide_area_bytes'] / 1e6:.1f} MB across"


def thirds(ranks: int) -> list[int]:
    """A quarter at home, and the rest in the clouds."""
    cloud = ranks * 3 // 8
    return [ranks - 2 * cloud, cloud, cloud]


def report_traffic(rate: int, job: Job, ending: str) -> bool:
    """Gives whether the rate was held."""
    *kinds, verdict = (job.next_line(kind, seen=0)[1].split() for kind in ["within p50", "across p50", "steps p50", "verdict "])
    times = "; ".join(f"{words[0]} {words[2]}, {words[4]}, {words[8]}" for words in kinds)
    print(f"{rate} a second a rank: {ending.split()[-1]} in all, {' '.join(verdict[1:])}; p50, p99 and worst in ms: {times}")
    return verdict[1] == "held"


def add_options(parser: argparse.ArgumentParser, ranks: int) -> None:
    def numbers(text: str) -> list[int]:
        return [int(word) for word in text.split(",")]

    parser.add_argument("--ranks", type=int, default=ranks, help="the job's full size (%(default)s)")
    parser.add_argument("--rates", type=numbers, default="30,100,300,1000,3000,10000", help="messages a second a rank (%(default)s)")
    parser.add_argument("--tick-ms", type=float, help="the traffic example's sleep between polls (0.5; on a lab, 1 for each 200 ranks)")
    parser.add_argument("--traffic-seconds", type=int, default=60, help="how long each rate runs (%(default)s)")
    parser.add_argument("--busiest", type=float, default=8, help="the busiest receivers' share, over the mean (%(default)s)")
    parser.add_argument("--work", type=float, default=200, help="the model's compute time, in ms a rank a step (200)")
    parser.add_argument("--memory", type=float, default=20, help="the model's memory, in MB a rank (20)")
    parser.add_argument("--history", action="store_true", help="record and check each job's history")


class Scenarios:
    """`settings` are those of `add_options`. `strike` kills a relay, and `mend` brings it back."""

    def __init__(
        self, site: Site, settings: argparse.Namespace, strike: Callable[[], None] | None, mend: Callable[[], None]
    ) -> None:
        self.site, self.strike, self.mend = site, strike, mend
        self.ranks: int = settings.ranks
        self.rates: list[int] = settings.rates
        # Ranks that share one machine cannot all wake twice a millisecond.
        self.tick_ms: float = settings.tick_ms or max(0.5, self.ranks / 200 * isinstance(site, Lab))
        self.traffic_seconds: int = settings.traffic_seconds
        self.busiest: float = settings.busiest
        self.work: float = settings.work
        self.memory: float = settings.memory
        self.history: bool = settings.history
        self.jobs = 0
        self.name = ""

    def run(self, counts: Sequence[int], *words: str | int | float) -> Job:
        self.jobs += 1
        self.name = f"scale-{int(time.time())}-{self.jobs}"
        on = ",".join(f"{domain}:{count}" for domain, count in zip(["home", "east", "west"], counts) if count)
        history = ["--history", f"{self.name}.record"] if self.history else []
        return self.site.run("--name", self.name, "--on", on, *history, "-n", sum(counts), *words)

    def run_until_stopped(self, counts: Sequence[int], *words: str | int | float) -> Job:
        (self.site.work / "stop").unlink(missing_ok=True)
        return self.run(counts, *words, "--stop-file", "stop")

    def stop(self, job: Job) -> str:
        (self.site.work / "stop").touch()
        return self.finish(job)

    def finish(self, job: Job) -> str:
        ending = job.finish()
        if self.history:
            self.site.ask("check", f"{self.name}.record")
            print("the history keeps every promise")
        return ending

    def resize(self, *words: str, struck_after: float | None = None) -> Any:
        if struck_after is None or not self.strike:
            return self.site.ask(words[0], self.name, *words[1:])
        timer = threading.Timer(struck_after, self.strike)
        timer.start()
        outcome = self.site.ask(words[0], self.name, *words[1:])
        timer.join()
        self.mend()
        return outcome

    def start(self) -> None:
        seconds = []
        for _ in range(3):
            job = self.run(thirds(self.ranks), "./elastic", "--steps", 1)
            seconds.append(job.first_step() - job.began)
            self.finish(job)
        print(f"start {self.ranks} ranks, to the end of the first barrier: " + ", ".join(f"{s:.2f} s" for s in seconds))

    def join(self) -> None:
        each = self.ranks // 8
        job = self.run_until_stopped(thirds(self.ranks - 2 * each), "--elastic=1", "./elastic")
        job.first_step()
        print(f"{self.ranks - 2 * each} elastic ranks: {job.pace(3):.1f} steps a second")
        took: dict[str, float] = {}
        for struck in [False, False, False] + [True] * bool(self.strike):
            for verb, size in [("join", self.ranks), ("leave", self.ranks - 2 * each)]:
                seen = len(job.lines)
                after = took[verb] / 2 if struck else None
                outcome = self.resize(verb, f"east:{each}", f"west:{each}", struck_after=after)
                took[verb] = outcome["seconds"]
                longest = job.next_line(f" ranks {size} ", seen)[1].split()[-1]
                fault = ", a relay killed" if struck else ""
                print(f"{verb} {2 * each}{fault}: {describe(outcome)}; longest step {longest} ms")
                time.sleep(1)
        self.stop(job)

    def move(self) -> None:
        count = self.ranks // 4
        job = self.run_until_stopped([count], "./patterns", "--groups", count, "--memory", 20, "--work", 0.5)
        job.first_step()
        print(f"move {count} ranks of 20 MB out: {describe(self.resize('move', f'0-{count - 1}:east'))}")
        print(f"and back: {describe(self.resize('shrink', 'east'))}")
        self.stop(job)

    def traffic_words(self, rate: int) -> list[str]:
        domains = ",".join(map(str, thirds(self.ranks)))
        timing = f"--tick-ms {self.tick_ms} --clock-probes {0 if isinstance(self.site, Lab) else 12}"
        return f"./traffic --rate {rate} --domains {domains} --busiest {self.busiest} --warm-up {WARM_UP_SECONDS} {timing}".split()

    def traffic(self) -> None:
        """Raises the rate until the latency shows that it is not held."""
        for rate in self.rates:
            job = self.run(thirds(self.ranks), "--snapshots", "off", *self.traffic_words(rate), "--seconds", WARM_UP_SECONDS + self.traffic_seconds)
            if not report_traffic(rate, job, self.finish(job)):
                break

    def loaded(self) -> None:
        """A move under the highest rate of traffic, with a relay killed in the middle."""
        rate, moved = self.rates[-1], f"0-{self.ranks // 16}"
        job = self.run_until_stopped(thirds(self.ranks), *self.traffic_words(rate))
        job.next_line(f"second {WARM_UP_SECONDS} ", seen=0)
        out = self.resize("move", f"{moved}:east")
        back = self.resize("move", f"{moved}:home", struck_after=out["seconds"] / 2)
        print(f"move ranks {moved} under traffic: {describe(out)}")
        print(f"and back{', a relay killed' if self.strike else ''}: {describe(back)}")
        report_traffic(rate, job, self.stop(job))

    def communicators(self) -> None:
        job = self.run(thirds(self.ranks), "./communicators")
        self.finish(job)
        print(f"over {self.ranks} ranks: " + ", ".join(line for _, line in job.lines if "-ms" in line))

    def burst(self, seconds: float = 15) -> None:
        """The main job, with a relay killed during the move home."""
        model = f"./coupled --work {self.work} --memory {self.memory} --iterations 10".split()
        job = self.run_until_stopped([self.ranks], *model, "--history", "burst")
        print(f"the model's first step ended after {job.first_step() - job.began:.1f} s")
        print(f"at home: {job.pace(seconds):.3f} steps a second")
        grown = self.resize("grow", "east", "west")
        held = ", ".join(f"{d['rank_count']} on {d['nodes']} nodes of {d['domain']}" for d in grown["plan"]["domains"])
        print(f"grow: {describe(grown)}; {held}; forecast gain {grown['plan']['gain']:.2f}")
        print(f"in the burst: {statistics.median(job.pace(seconds / 3) for _ in range(3)):.3f} steps a second")
        shrunk = self.resize("shrink", "east", "west", struck_after=grown["stall_seconds"] / 2)
        print(f"shrink{', a relay killed' if self.strike else ''}: {describe(shrunk)}")
        print(f"at home again: {job.pace(seconds):.3f} steps a second")
        ending = self.stop(job)
        half = self.ranks // 2
        again = self.run([0, half, self.ranks - half], *model, "--history", "again", "--steps", ending.split()[3])
        histories = self.finish(again), [(self.site.work / name).read_bytes() for name in ["burst", "again"]]
        if histories[0] != ending or histories[1][0] != histories[1][1]:
            raise SystemExit(f"WRONG RESULT: {ending!r} after a burst, but {histories[0]!r} undisturbed")
        print(f"the same bits and history file as an undisturbed run: {ending}")

"""Losses that a job with snapshots must outlive. None is an excuse for anything."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from job import Job
from lab import DONE, eventually

# Well past the 4.5 s after which such a job gives a node up.
SILENT_SECONDS = 7


def protect(job: Job) -> None:
    """A job outlives only so many losses for each snapshot, so the next loss waits for a new one."""

    def is_taken() -> bool:
        began = time.time()
        status, _, errors = job.lab.ask("snapshot", job.name)
        job.snapshots.append({"began": began, "ended": time.time(), "status": status, "errors": errors})
        return status == DONE

    eventually("a snapshot is safe", lambda: job.has_ended() or is_taken())


def lose(job: Job, nodes: list[str], draws: random.Random, kind: str | None = None) -> None:
    """The second goes at once, or during the recovery from the first."""

    def lose_one(node: str, way: str, delay: float) -> None:
        time.sleep(delay)
        with job.faults.locks[node]:
            seconds = 0 if way in ("kill", "wipe") and draws.random() < 0.6 else SILENT_SECONDS
            job.faults.interrupt(way, [node], seconds, is_loss=True)

    ways = [kind or draws.choice(["kill", "wipe", "wipe", "pause", "unplug", "kill daemon"]) for _ in nodes]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lose_one, nodes, ways, [0, draws.choice([0, draws.uniform(0, 5)])]))


def draw_pair(job: Job, first: str, draws: random.Random) -> list[str]:
    """Home keeps a node, or the job would have nowhere to go."""
    pairs = [[first, node] for node in job.lab.nodes if node != first]
    return draws.choice([pair for pair in pairs if any(n.startswith("home") and n not in pair for n in job.lab.nodes)])


def keep_losing(job: Job, draws: random.Random, end: threading.Event) -> None:
    def strike(draws: random.Random) -> None:
        node = draws.choice(job.faults.involved)
        lose(job, draw_pair(job, node, draws) if draws.random() < 0.3 else [node], draws)
        job.lab.wait_until_ready()
        job.wait_for_steps()
        protect(job)

    job.faults.repeat(strike, draws, end)


def pause_a_node_until_it_is_given_up(job: Job, draws: random.Random) -> None:
    lose(job, [draws.choice(job.seats())["node"]], draws, "pause")


def lose_a_pair(job: Job, draws: random.Random) -> None:
    lose(job, draw_pair(job, draws.choice(job.seats())["node"], draws), draws, "wipe")


def abandon_a_cloud(job: Job, draws: random.Random) -> None:
    """Its ranks run on behind the cut, and are still there when it heals."""
    seat = draws.choice(job.seats())
    if seat["domain"] != "east":
        job.resize("move", f"{seat['rank']}:east", expected=DONE)
    job.wait_for_steps()
    with job.faults.cutting("east", draws.choice([[], ["--one-way"]])):
        time.sleep(draws.uniform(0, 2))
        job.resize("shrink", "east", "--abandon", expected=DONE)
        job.wait_for_steps()


def lose_a_node_after_a_release(job: Job, draws: random.Random) -> None:
    """No `snapshot` comes between them, so only the resize can have kept the steps before it."""
    if all(seat["domain"] != "west" for seat in job.seats()):
        job.resize("move", "0:west", expected=DONE)
        protect(job)
        job.wait_for_steps()
    job.resize("shrink", "west", expected=DONE)["precedes_a_loss"] = True
    lose(job, [draws.choice([seat for seat in job.seats() if seat["domain"] == "home"])["node"]], draws, "wipe")


def lose_a_node_during_a_spawn(job: Job, draws: random.Random) -> None:
    earlier = job.follower.count(b" spawning ")
    eventually("a spawn begins", lambda: job.has_ended() or job.follower.count(b" spawning ") > earlier)
    time.sleep(draws.uniform(0, 4 * job.faults.round_trip_seconds))
    lose(job, [draws.choice(job.lab.nodes)], draws)


def outlive_each_loss(job: Job, draws: random.Random) -> None:
    """The same kinds for every seed, so that each record holds the evidence for each."""
    aimed = [lose_a_node_during_a_spawn] * 2 * ("spawn" in job.plan.features)
    for loss in (*aimed, pause_a_node_until_it_is_given_up, lose_a_pair, abandon_a_cloud, lose_a_node_after_a_release):
        job.settle()
        protect(job)
        job.wait_for_steps()
        if not job.has_ended():
            loss(job, draws)

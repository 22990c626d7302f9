"""A day of bursts under losses, for a job with tied ranks and held output. Each scene begins and ends calm."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from job import Job
from lab import DONE, KEPT, eventually
from losses import lose, protect
from scenes import crowding, told

# Three with ranks and a spare, so that no single loss needs home's copy, which may pass held lines.
NODES_MIN = 4
# The ranks' memory then needs well over the 3 s from which a move goes by a snapshot.
SLOW_MBIT = "20"


def nodes_in(job: Job, domain: str) -> list[str]:
    return sorted({seat["node"] for seat in job.seats() if seat["domain"] == domain})


def lose_during(job: Job, words: list[str], node: str, draws: random.Random) -> None:
    job.lab.control("set", "--mbit", SLOW_MBIT)
    with ThreadPoolExecutor() as pool:
        resize = pool.submit(job.resize, *words, "--link-mbit", SLOW_MBIT, "--deadline", "100", expected=DONE)
        eventually("the move begins", lambda: resize.done() or job.status().get("pending"))
        time.sleep(draws.uniform(0, 4))
        lose(job, [node], draws)
        job.lab.control("set", "--mbit", "10000")
    resize.result()


def lose_a_target_of_a_long_move(job: Job, draws: random.Random) -> None:
    offered = [f"east-{number}" for number in range(NODES_MIN)]
    lose_during(job, ["grow", *offered, "--spread", "--spares", "1"], draws.choice(offered), draws)


def lose_a_node_beside_a_spare(job: Job, draws: random.Random) -> None:
    eventually("there is a spare", lambda: (job.status().get("offer") or {}).get("spares"))
    lose(job, [draws.choice(nodes_in(job, "east"))], draws, draws.choice(["pause", "unplug"]))
    job.faults.events[-1]["has_spare"] = True


def lose_a_node_in_an_overload(job: Job, draws: random.Random) -> None:
    """The snapshot holds the backlog and the slowed senders."""
    with told(job, "deaf"), crowding(job):
        job.faults.interrupt("kill", [f"east-relay-{draws.randrange(3)}"], 0)
        protect(job)
        lose(job, [draws.choice(job.seats())["node"]], draws)


def suspend_and_wipe_all(job: Job, draws: random.Random) -> None:
    kept = str(job.folder / "kept")
    status, _, errors = job.lab.ask("suspend", job.name, "--to", kept)
    assert status == DONE, errors
    eventually("run exits", job.has_ended)
    job.faults.switch_off(job.lab.nodes)
    job.resume(kept)
    job.resize("grow", "west:3", "--spread", expected=DONE)


def lose_a_source_of_a_long_move(job: Job, draws: random.Random) -> None:
    lose_during(job, ["shrink", "west"], draws.choice(nodes_in(job, "west")), draws)


def lose_a_node_after_an_input_changed(job: Job, draws: random.Random) -> None:
    """Either a new snapshot comes first, or the job is kept until the input is called a feed."""

    def has_rolled_back() -> bool:
        return bool(job.status()["snapshots"]["rollbacks"] != earlier)

    node, earlier = draws.choice(job.seats())["node"], job.status()["snapshots"]["rollbacks"]
    (job.work / "steer").touch()
    lose(job, [node], draws, "wipe")
    eventually("it is kept or rolled back", lambda: job.has_ended() or has_rolled_back())
    job.wait_for_steps()
    if job.run.poll() == KEPT:
        job.resume(job.kept_as(), "--feed", "steer")


SCENES = [
    lose_a_target_of_a_long_move,
    lose_a_node_beside_a_spare,
    lose_a_node_in_an_overload,
    suspend_and_wipe_all,
    lose_a_source_of_a_long_move,
    lose_a_node_after_an_input_changed,
]


def play(job: Job, draws: random.Random) -> None:
    for scene in SCENES:
        protect(job)
        job.wait_for_steps()
        if not job.has_ended():
            scene(job, draws)
            job.settle()

"""Faults that must fall on one instant, which drawing at random seldom hits. Each scene leaves the job calm."""

import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Any

from job import Job
from judge.messages import ledger
from lab import DONE, REFUSED, eventually
from record import AFTERMATH_SECONDS, Facts

# As the client numbers them.
ONE_WAY_SCENES, SILENCE_SCENE, BUFFERED_SCENE, BACKLOG_SCENE, CROWD_SCENE = range(1, 6), 6, 7, 8, 9
# A move is refused if its last vote comes after the cut is known, or its copies outlast its deadline.
MOVE_TRIES = 4
# A receiver with more than this waiting slows its senders.
BEHIND_MESSAGES = 1024


@contextmanager
def told(job: Job, name: str) -> Iterator[None]:
    (job.logs / name).touch()
    yield
    (job.logs / name).unlink()


def counts(job: Job, text: bytes) -> list[int]:
    """How often each client has logged that."""
    return [log.read_bytes().count(text) for log in job.logs.glob("*.log")]


@contextmanager
def lingering(job: Job) -> Iterator[None]:
    """Enters when all clients have come to a step that one of them will not end. None may have left the job."""
    earlier = sum(counts(job, b" lingering\n"))

    def have_come() -> bool:
        return sum(counts(job, b" lingering\n")) > earlier and len(set(counts(job, b" memory "))) == 1

    with told(job, "linger"):
        eventually("all linger", lambda: job.has_ended() or have_come())
        yield


def gather_for(job: Job, scene: int) -> Callable[[], None]:
    """Returns when all clients wait for the scene, with the way to begin it."""

    def waiting() -> int:
        return sum(counts(job, b" waiting\n"))

    everybody = waiting() + len(job.seats())
    (job.logs / "scene").mkdir()
    (job.logs / "scene" / str(scene)).touch()
    eventually("all wait for the scene", lambda: job.has_ended() or waiting() >= everybody)
    return lambda: shutil.rmtree(job.logs / "scene")


@contextmanager
def resizing(job: Job, words: list[str], phase: str, round_trip_ms: int) -> Iterator[None]:
    """Enters as the resize reaches that phase, and leaves once it has returned.

    West's links are slowed, so that a command can be started before west has taken its part in the phase."""
    job.faults.set_round_trip("west", round_trip_ms)
    watch = job.lab.start("lab", "phases", job.name, stdout=subprocess.PIPE)
    assert watch.stdout
    time.sleep(2)
    with ThreadPoolExecutor() as pool:
        resize = pool.submit(job.resize, *words)
        resize.add_done_callback(lambda _: watch.kill())
        next((line for line in watch.stdout if line.decode().strip() == phase), None)
        yield
    watch.wait()
    job.faults.set_round_trip("west", None)


def send_after_a_silence(job: Job, draws: random.Random) -> None:
    gather_for(job, SILENCE_SCENE)()


def give_into_cuts(job: Job, draws: random.Random) -> None:
    """The calls begin before the cut is known, since afterwards none begins at all."""
    for scene in (*ONE_WAY_SCENES, BUFFERED_SCENE):
        begin = gather_for(job, scene)
        with job.faults.cutting(draws.choice(["home", "east"]), draws.choice([[], ["--one-way"]])):
            begin()
            time.sleep(0.6)
        job.wait_for_steps()


def cut_a_half_finished_move(job: Job, draws: random.Random) -> None:
    """A rank has been copied out of east, and east is cut off before it hears that the copy is the one to live.

    No move commits until every rank has been warned of it. So a paused rank in west holds it for as long as the
    copies take, and only that rank's word has to come between the cut and the registrars' knowing of it."""

    def waits_only_for_west() -> bool:
        status, answer, _ = job.lab.ask("status")
        return status == 0 and all(wait.startswith("in west,") for it in answer["jobs"] for wait in it["waits"])

    seats = job.seats()
    east, west = ([seat for seat in seats if seat["domain"] == domain] for domain in ("east", "west"))
    mover, bystander = east[-1], west[0]
    words = ["move", f"{mover['rank']}:home", f"{west[-1]['rank']}:home"]
    for _ in range(MOVE_TRIES):
        with lingering(job), ExitStack() as pause:
            pause.enter_context(job.faults.interrupting("pause a rank", [bystander["node"]]))
            with resizing(job, words, "preparing", 100):
                eventually("the copies are whole", waits_only_for_west)
                with job.faults.cutting("east", []):
                    pause.close()
                    time.sleep(6)
        job.settle()
        if job.resizes[-1]["status"] != REFUSED:
            job.resizes[-1]["half_moved"] = mover["member"]
            return
    raise AssertionError(f"the move was refused {MOVE_TRIES} times, so the cut never came at its instant")


def has_sent_to_the_mover(facts: Facts) -> bool:
    """Whether that scene showed anything. If east's logs lie beyond the cut, only others can record a send."""
    move = next(resize for resize in facts.resizes if "half_moved" in resize)
    cut = next(cut for cut in facts.cuts if cut["certain_from"] > move["began"])
    return any(
        facts.members.get(message.receiver) == move["half_moved"] != facts.members.get(message.post.client)
        and cut["certain_from"] < message.post.time < cut["certain_until"]
        and (message.post.domain == "east" or facts.account["has_private_files"])
        for message in ledger(facts).values()
    )


def is_behind(job: Job) -> bool:
    ranks = job.status().get("rank_waits", [])
    return job.has_ended() or any(rank["queues"] and rank["queues"]["unreceived"] > BEHIND_MESSAGES for rank in ranks)


@contextmanager
def crowding(job: Job) -> Iterator[None]:
    """Enters when the last rank is behind. All begin in one step, or some would only wait in its barrier."""
    begin = gather_for(job, CROWD_SCENE)
    with told(job, "crowd"):
        begin()
        eventually("a rank is behind", lambda: is_behind(job))
        yield


def overload_a_receiver(job: Job, draws: random.Random) -> None:
    """A joiner falls behind its senders. Meanwhile it is cut off and moved, and then it leaves with its backlog."""
    job.resize("join", "west:1", expected=DONE)
    job.wait_for_steps()
    last = job.seats()[-1]["rank"]
    with told(job, "deaf"):
        with crowding(job):
            with job.faults.cutting("east", []):
                time.sleep(0.6)
            job.resize("move", f"{last}:home")
            eventually("it is behind again", lambda: is_behind(job))
        job.resize("leave", str(last), expected=DONE)


def kill_a_leaver(job: Job, draws: random.Random) -> None:
    """After the commit, and before it can give back the messages that it has not received."""
    leaver = next(seat for seat in job.seats() if seat["domain"] == "west")
    with told(job, "deaf"), resizing(job, ["leave", str(leaver["rank"])], "adopting", 500):
        job.faults.interrupt("kill", [leaver["node"]], 0, lethal=True)


def kill_a_sender(job: Job, draws: random.Random) -> None:
    """Its messages are received when its death is known, and before any barrier."""
    with told(job, "linger"):
        with told(job, "deaf"):
            time.sleep(3)
            job.faults.interrupt("kill a rank", [job.seats()[-1]["node"]], 1, lethal=True)
        time.sleep(1)


def lose_both_ends(job: Job, draws: random.Random) -> None:
    """With messages unreceived all round, a sender dies before its receiver leaves, and a receiver after its sender."""

    def last_in(domain: str) -> dict[str, Any]:
        return [seat for seat in job.seats() if seat["domain"] == domain][-1]

    def kill_in_east() -> None:
        alive = len(job.seats())
        job.faults.interrupt("kill a rank", [last_in("east")["node"]], 0, lethal=True)
        eventually("the death is known", lambda: job.has_ended() or 0 < len(job.seats()) < alive)

    # Both waits keep the judge from excusing the leaver and the survivors.
    time.sleep(AFTERMATH_SECONDS)
    with told(job, "deaf"):
        gather_for(job, BACKLOG_SCENE)()
        job.wait_for_steps()
        kill_in_east()
        job.resize("leave", str(last_in("home")["rank"]), expected=DONE)
        kill_in_east()
    time.sleep(AFTERMATH_SECONDS)


# The first needs a job that has had no fault, and the last three cost it ranks.
SCENES = [send_after_a_silence, give_into_cuts, cut_a_half_finished_move, overload_a_receiver, kill_a_leaver, kill_a_sender, lose_both_ends]


def play(job: Job, draws: random.Random) -> None:
    for scene in SCENES:
        if not job.has_ended():
            scene(job, draws)
            job.settle()

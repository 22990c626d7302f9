"""Snapshots and rollbacks. All other rules judge the timeline that survived, as if nothing had been lost."""

import re
from collections.abc import Iterator
from math import inf
from typing import Any

from lab import DOMAINS, DONE
from record import Facts

from .endings import DEATH_KNOWN_SECONDS
from .epochs import time_of

NODE = re.compile(r"[a-z]+-\d+")


def times(facts: Facts) -> list[float]:
    return [time_of(epoch) for epoch in facts.epochs if epoch["change"] == "rollback"]


def causes(facts: Facts, began: float, ended: float) -> tuple[set[str], bool]:
    """The nodes that the job may have given up between these times, and whether a domain was abandoned."""

    def overlaps(event: dict[str, Any]) -> bool:
        return bool(event["began"] < ended and began < event.get("ended", inf))

    faults = [fault for fault in facts.faults if overlaps(fault) and not fault.get("is_released")]
    nodes = {host for fault in faults for host in fault["hosts"] if NODE.fullmatch(host)}
    return nodes, any("--abandon" in resize["words"] and overlaps(resize) for resize in facts.resizes)


def only_a_loss_causes_a_rollback(facts: Facts) -> Iterator[str]:
    """A cut does not, nor a relay's or registrar's fault, nor switching off a released node. Each `resume` makes one."""
    resumes = [min(time for time in times(facts) if time > life["resumed"]) for life in facts.account["lives"]]
    for time in (time for time in times(facts) if time not in resumes):
        if not any(causes(facts, time - DEATH_KNOWN_SECONDS, time)) or facts.plan["snapshots"] == "off":
            yield f"a rollback at {time:.3f}"


def a_rollback_is_announced(facts: Facts) -> Iterator[str]:
    """And nothing is taken back without one."""
    is_announced = any("rolls back" in line for line in facts.record.stderr)
    if bool(times(facts)) != is_announced:
        yield f"{len(times(facts))} rollbacks, and {facts.record.stderr[-3:]}"
    for noticed, entries in facts.record.abandoned:
        if not is_announced:
            yield f"{entries[0]} was gone at {noticed:.3f}"


def maps_between(facts: Facts, began: float, ended: float) -> list[list[dict[str, Any]]]:
    first = max(number for number, epoch in enumerate(facts.epochs) if time_of(epoch) < began or number == 0)
    return [seats for epoch, seats in zip(facts.epochs[first:], facts.seats[first:]) if time_of(epoch) < ended]


def needs_homes_copy(facts: Facts, began: float, ended: float) -> bool:
    """Images lie on three of the job's nodes in their own domain, or on as many as it has there."""
    (lost, is_abandoned), maps = causes(facts, began, ended), maps_between(facts, began, ended)
    clouds = [{seat["node"] for seat in seats if seat["domain"] == cloud} for seats in maps for cloud in DOMAINS[1:]]
    return is_abandoned or len(lost) > 2 or any(nodes and nodes <= lost for nodes in clouds)


def needs_a_new_snapshot(facts: Facts, resize: dict[str, Any], snapshots: list[dict[str, Any]]) -> bool:
    """It released a node that had had ranks since before the last `snapshot`, and so held images of the safe one.

    Its own snapshot may fail in a fault, or else `run` must say so."""
    began, ended = resize["began"], resize["ended"]
    since = max((snapshot["began"] for snapshot in snapshots if snapshot["ended"] < began), default=None)
    if resize["status"] != DONE or since is None or any(since < time < ended for time in times(facts)):
        return False
    holders = set.intersection(*({seat["node"] for seat in seats} for seats in maps_between(facts, since, began)))
    is_excused = any(fault["began"] < ended and began < fault.get("ended", inf) for fault in facts.faults)
    is_excused |= any("gets no new snapshot" in line for line in facts.record.stderr)
    return not is_excused and not holders.isdisjoint(resize["answer"].get("plan", {}).get("released_nodes", []))


def a_safe_snapshot_is_kept(facts: Facts) -> Iterator[str]:
    """What was done before a `snapshot`, or a resize that needs one, stays done, unless home's copy is needed."""
    safe = [command for command in facts.account["snapshots"] if command["status"] == DONE]
    safe += [resize for resize in facts.resizes if needs_a_new_snapshot(facts, resize, safe)]
    for noticed, entries in facts.record.abandoned:
        # The first record may have had its time before the freeze, and been written after it.
        oldest = entries[1].time if entries[1:] else inf
        rollback = max((time for time in times(facts) if time < noticed), default=noticed)
        for command in (command for command in safe if oldest < command["began"] and command["ended"] < rollback):
            if not needs_homes_copy(facts, command["began"], noticed):
                yield f"{entries[1]} was gone at {noticed:.3f}, in spite of {command}"


def a_loss_fails_no_spawn(facts: Facts) -> Iterator[str]:
    """It causes a rollback instead. Any other fault, or a resize, may cause a refusal."""
    others = facts.resizes + [fault for fault in facts.faults if not fault.get("is_loss")]
    began = {(entry.client, entry.values[0]): entry.time for entry in facts.of["spawning"]}
    for entry in facts.of["spawned"] if facts.plan["loses_nodes"] else []:
        step, error = entry.values
        since = began[entry.client, step] - DEATH_KNOWN_SECONDS
        if error and not any(other["began"] < entry.time and since < other.get("ended", inf) for other in others):
            yield str(entry)


RULES = [only_a_loss_causes_a_rollback, a_rollback_is_announced, a_safe_snapshot_is_kept, a_loss_fails_no_spawn]

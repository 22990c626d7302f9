"""Snapshots and rollbacks. All other rules judge the timeline that survived, as if nothing had been lost."""

from collections.abc import Iterator
from datetime import datetime
from math import inf
from typing import Any

from lab import DONE
from record import Facts

from .endings import DEATH_KNOWN_SECONDS


def times(facts: Facts) -> list[float]:
    return [
        datetime.fromisoformat(epoch["time"]).timestamp() for epoch in facts.epochs if epoch["change"] == "rollback"
    ]


def abandonments(facts: Facts) -> list[dict[str, Any]]:
    return [resize for resize in facts.resizes if "--abandon" in resize["words"]]


def only_a_loss_causes_a_rollback(facts: Facts) -> Iterator[str]:
    """A cut does not, nor a relay's or registrar's fault, nor switching off a released node."""
    nodes = {seat["node"] for seats in facts.seats for seat in seats}
    causes = [fault for fault in facts.faults if fault.get("is_loss") or nodes & set(fault.get("hosts", []))]
    causes = [fault for fault in causes if not fault.get("is_released")] + abandonments(facts)
    for time in times(facts):
        is_caused = any(cause["began"] < time < cause.get("ended", inf) + DEATH_KNOWN_SECONDS for cause in causes)
        if not is_caused or facts.plan["snapshots"] == "off":
            yield f"a rollback at {time:.3f}"


def a_rollback_is_announced(facts: Facts) -> Iterator[str]:
    """And nothing is taken back without one."""
    is_announced = any("rolls back" in line for line in facts.record.stderr)
    if bool(times(facts)) != is_announced:
        yield f"{len(times(facts))} rollbacks, and {facts.record.stderr[-3:]}"
    for noticed, entries in facts.record.abandoned:
        if not is_announced:
            yield f"{entries[0]} was gone at {noticed:.3f}"


def a_safe_snapshot_is_kept(facts: Facts) -> Iterator[str]:
    """What was done before `snapshot` or a resize that succeeded stays done, unless home's copy is needed."""
    safe = [command for command in facts.account["snapshots"] + facts.resizes if command["status"] == DONE]
    losses = [fault for fault in facts.faults if fault.get("is_loss")]
    for noticed, entries in facts.record.abandoned:
        # The first record may have had its time before the freeze, and been written after it.
        oldest = entries[1].time if entries[1:] else inf
        for command in (command for command in safe if oldest < command["began"] and command["ended"] < noticed):
            lost = {
                fault["hosts"][0] for fault in losses if command["began"] < fault["ended"] and fault["began"] < noticed
            }
            is_abandoned = any(command["began"] <= resize["began"] < noticed for resize in abandonments(facts))
            # In a cloud of two nodes, both hold all of its images.
            if len(lost) < min(3, facts.account["nodes_each"]) and not is_abandoned:
                yield f"{entries[1]} was gone at {noticed:.3f}, in spite of {command}"


RULES = [only_a_loss_causes_a_rollback, a_rollback_is_announced, a_safe_snapshot_is_kept]

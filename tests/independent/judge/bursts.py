"""Offers, spares, ties, held output, replayed inputs and kept jobs."""

from collections import defaultdict
from collections.abc import Iterator

from lab import DOMAINS, DONE, KEPT
from record import Facts

from .epochs import time_of


def tied_ranks_share_their_memory(facts: Facts) -> Iterator[str]:
    counts: dict[int, list[int]] = defaultdict(list)
    for entry in facts.of["counted"]:
        counts[entry.values[0]].append(entry.values[1])
    for leader, found in counts.items():
        if sorted(found) != list(range(len(found))):
            yield f"client {leader}'s pair counted {len(found)} times, to {max(found)}, with a repeat or a gap"


def a_job_keeps_to_its_offer(facts: Facts) -> Iterator[str]:
    """It has no more of a cloud than the last `grow` named, and none after `shrink`. Only scenes are judged."""
    scripted = [resize for resize in facts.resizes if resize["expected"] == DONE]
    drawn = [resize["began"] for resize in facts.resizes if resize not in scripted]
    for epoch, seats in zip(facts.epochs, facts.seats) if facts.plan.get("bursts") else []:
        time, limits = time_of(epoch), dict.fromkeys(DOMAINS[1:], 0)
        for resize in scripted:
            command, *words = resize["words"]
            for cloud in limits:
                named = [word for word in words if word.startswith(cloud)]
                if command == "grow" and resize["began"] < time:
                    limits[cloud] = sum(int(word.partition(":")[2] or 1) for word in named)
                elif command == "shrink" and named and resize["status"] == DONE and resize["ended"] < time:
                    limits[cloud] = 0
        for cloud, limit in limits.items():
            nodes = {seat["node"] for seat in seats if seat["domain"] == cloud}
            if len(nodes) > limit and all(time < began for began in drawn):
                yield f"epoch {epoch['epoch']} has {sorted(nodes)}, of {limit} on offer"


def a_spare_takes_a_lost_nodes_ranks(facts: Facts) -> Iterator[str]:
    for fault in (fault for fault in facts.faults if fault.get("has_spare")):
        later = [epoch for epoch in facts.epochs if epoch["change"] == "rollback" and time_of(epoch) > fault["began"]]
        old, new = (facts.seats[later[0]["epoch"] - back] for back in (1, 0))
        targets = {after["node"] for before, after in zip(old, new) if before["node"] in fault["hosts"]}
        if len(targets) != 1 or targets & {seat["node"] for seat in old}:
            yield f"the ranks of {fault['hosts']} went to {sorted(targets)}"


def held_output_is_never_withdrawn(facts: Facts) -> Iterator[str]:
    yield from facts.record.markers if facts.plan.get("bursts") else []


def output_is_the_last_timelines(facts: Facts) -> Iterator[str]:
    """A line's length depends on the wall clock, so most that were printed in an undone part differ."""
    lengths = {(str(entry.client), entry.words[0]): entry.words[1] for entry in facts.of["line"]}
    for line in facts.record.stdout if facts.plan.get("bursts") else []:
        _, client, number, length, _ = line.split(" ", 4)
        if lengths.get((client, number)) != length:
            yield line[:60]


def a_replay_finds_the_same_inputs(facts: Facts) -> Iterator[str]:
    """Until a `resume` has named the input as a feed."""
    answers = {(entry.client, entry.words[0]): entry for entry in facts.of["steered"]}
    fed = [life["resumed"] for life in facts.account["lives"] if "--feed" in life["words"]]
    for noticed, entries in facts.record.abandoned:
        for entry in entries if all(noticed < time for time in fed) else []:
            if entry.kind == "steered" and answers.get((entry.client, entry.words[0]), entry).words != entry.words:
                yield f"{entry}, and in the replay {answers[entry.client, entry.words[0]]}"


def a_kept_job_says_so(facts: Facts) -> Iterator[str]:
    for life in facts.account["lives"]:
        if life["status"] != KEPT:
            yield f"run exited with {life['status']} before resume {life['words']}"


RULES = [
    tied_ranks_share_their_memory,
    a_job_keeps_to_its_offer,
    a_spare_takes_a_lost_nodes_ranks,
    held_output_is_never_withdrawn,
    output_is_the_last_timelines,
    a_replay_finds_the_same_inputs,
    a_kept_job_says_so,
]

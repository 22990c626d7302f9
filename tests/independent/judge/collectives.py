"""Promises 5 and 6, and the answers of collective calls, windows and spawns."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import reduce
from math import inf
from operator import add

from record import Entry, Facts

from .messages import PROC_FAILED


def subtrees(terms: list[float]) -> list[float]:
    """The sums of the complete subtrees over these ranks, from the left."""
    sums = []
    while terms:
        size = 1 << len(terms).bit_length() - 1
        level, terms = terms[:size], terms[size:]
        while len(level) > 1:
            level = [left + right for left, right in zip(level[::2], level[1::2])]
        sums += level
    return sums


def sums_follow_the_documented_tree(facts: Facts) -> Iterator[str]:
    given = {(int(entry.words[0]), entry.client): float.fromhex(entry.words[1]) for entry in facts.of["gave"]}
    digests: dict[int, str] = {}
    for entry in facts.of["sum"]:
        number, call, value, digest = int(entry.words[0]), *entry.words[1:4]
        world = facts.calls[number]
        givers = world[: world.index(entry.client) + 1] if call == "Scan" else world
        if any((number, client) not in given for client in givers):
            yield f"{entry}, but not all had given a term"
            continue
        terms = [given[number, client] for client in givers]
        if call == "Scan":
            expected = reduce(add, subtrees(terms[:-1]) + terms[-1:])
        else:
            expected = reduce(add, reversed(subtrees(terms)))
        if float.fromhex(value) != expected or (call == "Allreduce" and digests.setdefault(number, digest) != digest):
            yield f"{entry}, but the tree gives {expected.hex()}"


def a_barrier_waits_for_all(facts: Facts) -> Iterator[str]:
    entered = {(entry.values[0], entry.client): entry.time for entry in facts.of["entered"]}
    for entry in facts.of["passed"]:
        number = entry.values[0]
        if late := [client for client in facts.calls[number] if entered.get((number, client), inf) > entry.time]:
            yield f"{entry}, before {late} had entered"


def what_is_got_was_offered(facts: Facts) -> Iterator[str]:
    """In a broadcast or all-gather (-1), through a file that was closed before it was opened (-2), from a child (-3), or to one rank."""
    offers = {(entry.values[0], entry.client, entry.values[1]): entry.values[2] for entry in facts.of["offered"]}
    for entry in facts.of["got"]:
        step, giver, way, digest = entry.values
        # A fenced rank may read a file long after the job has moved on.
        if offers.get((step, giver, way)) != digest and (way != -2 or entry.client in facts.intact):
            yield f"{entry}, but the offer was {offers.get((step, giver, way))}"


def takers(facts: Facts, entry: Entry) -> list[int]:
    """The clients to whom this one gave data in a call."""
    name, world = entry.words[1].lower().removeprefix("i"), facts.calls[int(entry.words[0])]
    root = world[int(entry.words[2])]
    if name == "scan":
        return world[world.index(entry.client) + 1 :]
    if name in ("bcast", "scatter"):
        return world if entry.client == root else []
    return [root] if name in ("reduce", "gather") else []


def gifts_into_cuts(facts: Facts) -> Iterator[tuple[Entry, float]]:
    """The completion of each call that was certainly begun across a cut, and the end of that cut."""
    for entry in facts.of["completed"]:
        # The first client of a call may have died before writing it down.
        clients = takers(facts, entry) if int(entry.words[0]) in facts.calls else []
        cuts = (facts.cut_between(entry.client, taker, float(entry.words[3]), entry.time) for taker in clients)
        if cut := next(filter(None, cuts), None):
            yield entry, cut["certain_until"]


def no_call_gives_across_a_cut(facts: Facts) -> Iterator[str]:
    for entry, healed in gifts_into_cuts(facts):
        if entry.time < healed and facts.plan["sends"] != "buffered":
            yield f"{entry}, but the cut lasted until {healed:.3f}"


def a_call_fails_only_after_a_death(facts: Facts) -> Iterator[str]:
    """And the world's barrier never does."""
    causes = [fault["began"] for fault in facts.faults if fault["lethal"]] + [
        entry.time for entry in facts.of["obeying"]
    ]
    for entry in facts.of["failed"]:
        call, error = entry.words[0], int(entry.words[1])
        if call == "Barrier" or error != PROC_FAILED or not any(time < entry.time for time in causes):
            yield str(entry)


def each_access_to_a_window_counts_once(facts: Facts) -> Iterator[str]:
    tickets = defaultdict(list)
    for entry in facts.of["ticket"]:
        tickets[entry.values[0]].append(entry.values[1])
    for rank, numbers in tickets.items():
        if len(set(numbers)) != len(numbers) or (not facts.has_deaths and max(numbers) != len(numbers) - 1):
            yield f"rank {rank} handed out {sorted(numbers)}"


def all_children_start_or_none(facts: Facts) -> Iterator[str]:
    children = Counter(entry.values[0] for entry in facts.of["child"])
    for entry in facts.of["spawned"]:
        step, error = entry.values
        if children[step] != (0 if error else 2) and not facts.has_deaths:
            yield f"{entry}, but {children[step]} children ran"


def a_child_speaks_once(facts: Facts) -> Iterator[str]:
    """Also if it is spawned again in a replay. An abandoned timeline may have had more children than the last."""
    lines = Counter(line for line in facts.record.stderr if line.endswith("a child speaks"))
    yield from (f"{line}: {count} times" for line, count in lines.items() if count > 1)
    if len(lines) < len(facts.of["child"]) and facts.account["status"] == 0 and not facts.has_deaths:
        yield f"{len(lines)} of {len(facts.of['child'])} children were heard"


RULES = [
    sums_follow_the_documented_tree,
    a_barrier_waits_for_all,
    what_is_got_was_offered,
    no_call_gives_across_a_cut,
    a_call_fails_only_after_a_death,
    each_access_to_a_window_counts_once,
    all_children_start_or_none,
    a_child_speaks_once,
]

"""What a rank takes along when it moves, and what it may write on each node."""

from collections.abc import Iterator
from errno import EROFS
from itertools import pairwise

from record import Entry, Facts

# The clocks of a record, each with the number of threads that it can count at most. The library has some of its own.
CLOCKS = {"MPI_Wtime": 1, "monotonic": 1, "thread": 1, "process": 4, "clock": 4, "getrusage": 4, "times": 4}
# Two of the ticks in which `times` counts, and as much again.
SLACK_SECONDS = 0.04


def successive(facts: Facts, kind: str) -> Iterator[tuple[Entry, Entry]]:
    return ((before, after) for before, after in pairwise(facts.of[kind]) if before.client == after.client)


def clocks_neither_go_back_nor_leap(facts: Facts) -> Iterator[str]:
    for before, after in successive(facts, "clocks"):
        passed = after.time - float(before.words[0])
        for (clock, threads), old, new in zip(CLOCKS.items(), before.words[1:], after.words[1:], strict=True):
            if not 0 <= float(new) - float(old) <= threads * passed + SLACK_SECONDS:
                yield f"{clock}: {before}, and then {after}"


def memory_stays_as_it_was_left(facts: Facts) -> Iterator[str]:
    for before, after in successive(facts, "memory"):
        if after.values[0] != before.values[1]:
            yield f"{before}, and then {after}"


def only_a_remote_nodes_own_disk_is_read_only(facts: Facts) -> Iterator[str]:
    """Whether the rank started there or moved there, and no longer once it is home again."""
    for entry in facts.of["tried"]:
        folder, node, error = entry.words
        is_sealed = folder == "unnamed" and not node.startswith("home")
        if node == entry.node and int(error) != (EROFS if is_sealed else 0):
            yield str(entry)


def a_file_keeps_its_identity(facts: Facts) -> Iterator[str]:
    for before, after in successive(facts, "identity"):
        if after.client in facts.intact and (after.words != before.words or after.words[:2] != after.words[2:]):
            yield f"{before}, and then {after}"


def a_temporary_file_follows_its_rank(facts: Facts) -> Iterator[str]:
    for before, after in successive(facts, "temporary"):
        if after.values[0] != before.values[1]:
            yield f"{before}, and then {after}"


def names_stay_as_they_were_left(facts: Facts) -> Iterator[str]:
    """With their kinds, modes, bytes, links and numbers, in a temporary directory and in the job's."""
    for before, after in (*successive(facts, "temporary-tree"), *successive(facts, "served-tree")):
        if after.words[0] == "found" and after.client in facts.intact:
            pairs = zip(before.words[1:], after.words[1:], strict=True)
            if changed := [f"{old} became {new}" for old, new in pairs if old != new]:
                yield f"{changed}: {before}, and then {after}"


def no_two_ranks_have_one_pid(facts: Facts) -> Iterator[str]:
    owners: dict[tuple[str, str], int] = {}
    for entry in facts.of["barrier"]:
        if owners.setdefault((entry.words[0], entry.words[4]), entry.client) != entry.client:
            yield str(entry)


RULES = [
    clocks_neither_go_back_nor_leap,
    memory_stays_as_it_was_left,
    only_a_remote_nodes_own_disk_is_read_only,
    a_file_keeps_its_identity,
    a_temporary_file_follows_its_rank,
    names_stay_as_they_were_left,
    no_two_ranks_have_one_pid,
]

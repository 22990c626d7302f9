"""Promise 2, and what the outcome of a resize means."""

from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise
from typing import Any

from lab import DOMAINS, DONE, ERROR, KILLED, PENDING, REFUSED
from record import Facts

CHANGES = {"move": "move", "grow": "move", "shrink": "move", "join": "join", "leave": "leave"}


def epochs_form_a_chain(facts: Facts) -> Iterator[str]:
    """Survivors keep their order, joiners come last, and only a move or a rollback changes a member's node."""
    seen = {seat["member"] for seats in facts.seats[:1] for seat in seats}
    for number, (before, after) in enumerate(pairwise(facts.epochs), 1):
        old, new = ({seat["member"]: seat["node"] for seat in facts.seats[at]} for at in (number - 1, number))
        survivors, joiners = (
            [member for member in old if member in new],
            [member for member in new if member not in old],
        )
        if (
            (after["epoch"], after["previous"]) != (number, before["hash"])
            or list(new) != survivors + joiners
            or seen & set(joiners)
            or (after["change"] not in ("move", "rollback") and any(old[member] != new[member] for member in survivors))
        ):
            yield f"epoch {number} does not follow from the one before: {old}, then {new}"
        seen |= set(new)


def all_see_the_same_worlds(facts: Facts) -> Iterator[str]:
    epochs_of_steps: dict[int, int] = {}
    for entry in facts.of["world"]:
        step, epoch, rank, *clients = entry.values
        if clients != facts.worlds[step] or clients[rank] != entry.client:
            yield f"{entry}, but another saw {facts.worlds[step]}"
        if epochs_of_steps.setdefault(step, epoch) != epoch:
            yield f"{entry}, but another was in epoch {epochs_of_steps[step]}"
    newest: dict[int, int] = {}
    for entry in facts.of["barrier"]:
        epoch, rank, size = map(int, entry.words[:3])
        members = [seat["member"] for seat in facts.seats[epoch]] if epoch < len(facts.seats) else []
        if len(members) != size or members[rank] != facts.members[entry.client] or epoch < newest.get(entry.client, 0):
            yield f"{entry}, but it is {facts.members.get(entry.client)} and that epoch holds {members}"
        newest[entry.client] = epoch
    for entry in facts.of["adopted"]:
        if entry.values[:2] != entry.values[2:] and not facts.has_deaths:
            yield f"{entry}: not the rank and size that were pending"


def one_copy_of_a_rank_runs(facts: Facts) -> Iterator[str]:
    """It runs on its member's nodes in their order, with the same process id and a clock that goes on."""
    if len(set(facts.members.values())) != len(facts.members):
        yield f"two clients were one member: {facts.members}"
    for client, member in facts.members.items():
        log = facts.logs[client]
        if broken := next((entry for number, entry in enumerate(log) if entry.number != number), None):
            yield f"{broken}: its log forks or has a gap"
        route = iter([seat["node"] for seats in facts.seats for seat in seats if seat["member"] == member])
        visits = [log[0]] + [after for before, after in pairwise(log) if before.node != after.node]
        if stray := next((entry for entry in visits if entry.node not in route), None):
            yield f"{stray}: no epoch put {member} there"
        for before, after in pairwise(entry for entry in log if entry.kind == "barrier"):
            if before.words[4] != after.words[4] or float(after.words[5]) < float(before.words[5]):
                yield f"{before}, and then {after}"


def ranks_in(word: str) -> range:
    first, _, last = word.partition(":")[0].partition("-")
    return range(int(first), int(last or first) + 1)


def fits(facts: Facts, resize: dict[str, Any], number: int) -> bool:
    """Whether this epoch is what the command asked for."""
    command, argument = resize["words"][:2]
    if facts.epochs[number]["change"] != ("rollback" if "--abandon" in resize["words"] else CHANGES[command]):
        return False
    old, new = facts.seats[number - 1], facts.seats[number]
    what, _, where = argument.partition(":")
    if command == "join":
        return [seat["domain"] for seat in new[len(old) :]] == [what] * int(where)
    if command in ("grow", "shrink"):
        return command == "grow" or all(seat["domain"] != what for seat in new)
    if command == "leave":
        return [seat["member"] for seat in new] == [
            seat["member"] for seat in old if seat["rank"] not in ranks_in(what)
        ]
    targets = {rank: word.partition(":")[2] for word in resize["words"] if ":" in word for rank in ranks_in(word)}
    return all(
        targets[before["rank"]] in (after["domain"], after["node"]) if before["rank"] in targets else before == after
        for before, after in zip(old, new)
    )


def own_epoch(facts: Facts, resize: dict[str, Any]) -> int:
    """A long `shrink` may name the rollback that completed it, which must leave the domain empty too."""
    number: int = resize["answer"]["epoch"]
    is_empty = all(seat["domain"] != resize["words"][1] for seat in facts.seats[number])
    is_long = facts.plan.get("bursts") and resize["words"][0] == "shrink"
    return number - bool(is_long and is_empty and facts.epochs[number]["change"] == "rollback")


def time_of(epoch: dict[str, Any]) -> float:
    return datetime.fromisoformat(epoch["time"]).timestamp()


def came_of_an_offer(facts: Facts, number: int) -> bool:
    """A `grow` that is not refused leaves an offer standing until a `shrink`. `run` announces each move onto its nodes."""
    made = time_of(facts.epochs[number])
    earlier = [resize for resize in facts.resizes if resize["status"] != REFUSED and resize["began"] < made]
    ends = [it for it in earlier if it["words"][0] == "shrink" and it["status"] == DONE and it["ended"] < made]
    offered = {
        domain
        for grow in earlier
        if grow["words"][0] == "grow"
        for domain in {word.split(":")[0].split("-")[0] for word in grow["words"]} & set(DOMAINS)
        if not any(end["words"][1] == domain and end["began"] > grow["ended"] for end in ends)
    }
    notices = [line for line in facts.record.stderr if line.startswith(f"causeway: epoch {number} takes ")]
    return facts.epochs[number]["change"] == "move" and any(it in line for line in notices for it in offered)


def outcomes_are_true(facts: Facts) -> Iterator[str]:
    """Each *done* has its epoch. Any other needs an offer, or a command of its own that was not refused."""
    unclaimed = {number for number, epoch in enumerate(facts.epochs) if epoch["change"] in CHANGES.values()}
    # The end of a spawned world is a leave too.
    unclaimed -= {
        number
        for number in unclaimed
        if facts.epochs[number]["change"] == "leave" and facts.seats[number] == facts.seats[number - 1]
    }
    for resize in facts.resizes:
        outcome = (resize["answer"] or {}).get("outcome")
        if {DONE: "done", REFUSED: "refused", PENDING: "pending", ERROR: outcome, KILLED: None}.get(
            resize["status"], ""
        ) != outcome:
            yield f"{resize}: the exit status is not that of the outcome"
        elif resize["status"] == DONE:
            number = own_epoch(facts, resize)
            if (number not in unclaimed and "--abandon" not in resize["words"]) or not fits(facts, resize, number):
                yield f"{resize}, but that epoch is something else"
            unclaimed.discard(number)
    unsettled = [resize for resize in facts.resizes if resize["status"] in (PENDING, ERROR, KILLED)]
    for number in sorted(unclaimed):
        if resize := next((resize for resize in unsettled if fits(facts, resize, number)), None):
            unsettled.remove(resize)
        elif not came_of_an_offer(facts, number):
            yield f"epoch {number} came of a refused resize, or of none"


def done_means_adopted(facts: Facts) -> Iterator[str]:
    for resize in facts.resizes:
        if resize["status"] != DONE or resize["answer"]["epoch"] >= len(facts.seats):
            continue
        number, told = resize["answer"]["epoch"], resize["ended"]
        places = {(seat["member"], seat["node"]) for seats in facts.seats[number:] for seat in seats}
        for client in facts.intact & set(facts.members):
            later = next((entry for entry in facts.logs[client] if entry.time > told), None)
            if later and (facts.members[client], later.node) not in places:
                yield f"{later}, after {resize['words']} was done at {told:.3f}"


def a_released_node_is_empty(facts: Facts) -> Iterator[str]:
    yield from (str(resize) for resize in facts.resizes if resize["occupied"])


def no_resize_succeeds_across_a_cut(facts: Facts) -> Iterator[str]:
    for cut in facts.cuts:
        for resize in facts.resizes:
            is_inside = cut["certain_from"] < resize["began"] and resize["ended"] < cut["certain_until"]
            if is_inside and resize["status"] == DONE and "--abandon" not in resize["words"]:
                number = resize["answer"]["epoch"]
                used = {seat["domain"] for seats in facts.seats[number - 1 : number + 1] for seat in seats}
                if cut["domain"] in used | {"home"} and used | {"home"} != {cut["domain"]}:
                    yield f"{resize}, during {cut}"


RULES = [
    epochs_form_a_chain,
    all_see_the_same_worlds,
    one_copy_of_a_rank_runs,
    outcomes_are_true,
    done_means_adopted,
    a_released_node_is_empty,
    no_resize_succeeds_across_a_cut,
]

"""Promise 7: deaths, exit statuses, time limits and hangs."""

import re
from collections.abc import Iterator
from errno import EROFS

from lab import DONE
from record import Facts

from .messages import ledger

DEATH_KNOWN_SECONDS = 20
STATUSES = {"abort": 7, "crash": 139, "kill": 137, "exit": 9, "vanish": 1}
LOSS = re.compile(r" on (\S+) (?:was lost with its node|is gone)| on ([^;]+) may be missing")


def nothing_hangs(facts: Facts) -> Iterator[str]:
    if facts.account["hang"]:
        yield facts.account["hang"]
    for resize in facts.resizes:
        if resize["expected"] not in (None, resize["status"]) and facts.finalised:
            yield f"with all else calm: {resize}"


def no_daemon_crashes(facts: Facts) -> Iterator[str]:
    yield from facts.account["crashed"]


def nobody_dies_without_cause(facts: Facts) -> Iterator[str]:
    struck = {host for fault in facts.faults if fault["lethal"] for host in fault["hosts"]}
    suicides = {facts.members[entry.client] for entry in facts.of["obeying"]}
    for member, number in facts.departures.items():
        node = next(seat["node"] for seat in facts.seats[number - 1] if seat["member"] == member)
        if facts.departure(member) != "leave" and member not in suicides and node not in struck:
            yield f"{member} died on {node} in epoch {number}"
    # A job that fails takes along the leavers of a resize that was committed and not yet done.
    done = {resize["answer"]["epoch"] for resize in facts.resizes if resize["status"] == DONE}
    was_ended = facts.plan["ending"] in ("abort", "cancel") and facts.account["status"] != 0
    unfinished = {len(facts.epochs) - 1} - done if was_ended else set()
    for client in facts.leavers - facts.intact:
        if facts.logs[client][-1].node not in struck and facts.departures[facts.members[client]] not in unfinished:
            yield f"a leaver did not exit cleanly: {facts.logs[client][-1]}"


def the_exit_status_is_true(facts: Facts) -> Iterator[str]:
    status, is_elastic = facts.account["status"], facts.plan["is_elastic"]
    order = next((entry.words[0] for entry in facts.of["obeying"]), None)
    struck = {host for fault in facts.faults if fault["lethal"] for host in fault["hosts"]}
    if order:
        allowed = {0 if is_elastic and order == "kill" else STATUSES[order]}
    else:
        allowed = {143 if facts.plan["ending"] == "cancel" else 0}
    has_trespassed = any(entry.words[::2] == ["unnamed", str(EROFS)] for entry in facts.of["tried"])
    is_reported = any(facts.account["unnamed"] in line and "the job fails" in line for line in facts.record.stderr)
    # A write that home did not serve fails a job that would have succeeded. Its record may have been lost or taken back.
    if allowed == {0} and (has_trespassed or (is_reported and "trespass" in facts.plan["features"])):
        allowed = {1} if is_reported else set()
    # No rank can take over the input of one that has died.
    has_lost_input = is_elastic and facts.record.stdin and "m0" in facts.departures and facts.departure("m0") != "leave"
    if allowed == {0} and has_lost_input:
        is_reported = any("standard input is dead" in line for line in facts.record.stderr)
        allowed = {1} if is_reported else set()
    is_named = any(node in line for node in struck for line in facts.record.stderr if " failed: " in line)
    # An elastic job outlives a node unless all its ranks were there.
    last_nodes = {seat["node"] for seats in facts.seats[-1:] for seat in seats}
    if is_named and (not is_elastic or last_nodes <= struck):
        allowed |= {1, 137}
    # No survivor makes up for a leaver, or for a child that had been dismissed, so its death fails the job.
    named = {word.strip("()") for line in facts.record.stderr if " failed: " in line for word in line.split()}
    has_lost_dismissed = is_named and any(facts.departure(it) != "failure" for it in named & set(facts.departures))
    if has_lost_dismissed:
        allowed |= {1, 137}
    has_finished = status == 0 or (status == 1 and is_reported and allowed == {1} and not order)
    has_finished |= has_lost_dismissed and is_elastic and 0 in allowed and not last_nodes <= struck
    # A lost node outranks a rank's own code or signal. Only a cancel outranks it.
    failures = "; ".join(line for line in facts.record.stderr if " failed: " in line)
    lost = {node for found in LOSS.findall(failures) for node in "".join(found).split(", ")}
    if lost & struck and allowed != {0}:
        allowed = allowed & {143} if "it was cancelled" in failures else {1} if order else allowed & {1}
    if status not in allowed and not facts.account["hang"]:
        yield f"run exited with {status}, not {allowed}: {facts.record.stderr[-3:]}"
    for client, member in facts.members.items():
        if has_finished and client not in facts.finalised and member not in facts.departures:
            yield f"run exited with {status}, but {facts.logs[client][-1]}"
    yield from (str(entry) for entry in facts.of["finalised"] if entry.values != [0] and has_finished)


def a_killed_leaver_is_no_success(facts: Facts) -> Iterator[str]:
    """Its leave is not done, and its job does not succeed."""
    done = {
        resize["answer"]["epoch"] for resize in facts.resizes if resize["status"] == DONE and "leave" in resize["words"]
    }
    for client in facts.leavers - {entry.client for entry in facts.of["exit"]}:
        member = facts.members[client]
        number = facts.departures[member]
        if number in done:
            yield f"the leave of {member} was called done, but {facts.logs[client][-1]}"
        if facts.account["status"] == 0:
            yield f"run exited with 0, but the leaver {member} was killed: {facts.logs[client][-1]}"


def a_death_is_known_in_time(facts: Facts) -> Iterator[str]:
    for fault in (fault for fault in facts.faults if fault.get("is_timed")):
        deadline = fault["began"] + DEATH_KNOWN_SECONDS
        for client, log in facts.logs.items():
            told = (entry for entry in log if entry.time > fault["began"] and entry.kind in ("failed", "barrier"))
            passed = [entry for entry in told if entry.kind == "failed" or is_without(facts, entry.words[0], fault)]
            if log[-1].time > deadline and not any(entry.time < deadline for entry in passed):
                yield f"client {client} knew nothing {DEATH_KNOWN_SECONDS} s after {fault}"


def the_dead_are_fenced(facts: Facts) -> Iterator[str]:
    """A node that was given up may still run. What its ranks then do must reach no survivor or served file."""
    messages, lines = ledger(facts).values(), facts.record.files.get("common", "").splitlines()
    appended = {tuple(line.split(" ", 2)[:2]) for line in lines}
    for client, member in facts.members.items():
        if facts.departure(member) != "failure":
            continue
        knowing = [entry for entry in facts.of["barrier"] if int(entry.words[0]) >= facts.departures[member]]
        known = min((entry.time for entry in knowing), default=float("inf"))
        for message in messages:
            if message.post.client == client and message.post.time > known and message.receiver in facts.intact:
                yield from (f"{message.post}, when it was dead; {entry}" for entry in message.deliveries)
        for entry in facts.logs[client]:
            is_served = facts.account["has_private_files"] and not entry.node.startswith("home")
            if is_served and entry.kind == "line" and entry.time > known and (str(client), entry.words[0]) in appended:
                yield f"{entry}, when it was dead, reached the common file"


def is_without(facts: Facts, epoch: str, fault: dict[str, list[str]]) -> bool:
    return all(seat["node"] not in fault["hosts"] for seat in facts.seats[int(epoch)])


RULES = [
    nothing_hangs,
    no_daemon_crashes,
    nobody_dies_without_cause,
    the_exit_status_is_true,
    a_killed_leaver_is_no_success,
    a_death_is_known_in_time,
    the_dead_are_fenced,
]

"""Promises 1, 3, 4 and 5, for point-to-point messages."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import lru_cache
from math import inf

from record import SEND_TIMEOUT_SECONDS, Entry, Facts

UNDEFINED, PROC_ABORTED, PROC_FAILED, RETURNED, TIMED_OUT = -32766, 76, 101, 110, 112
RETURN = re.compile(r"message of (\d+) bytes with tag (\d+)")
UNSEEN_TIME_OUT = re.compile(r"member (m\d+): .*the send to member (m\d+) timed out")
UNKNOWN = re.compile(r"with tag (\d+)")
LEAVER = re.compile(r"(m\d+) (?:left the job|both left)")
PARTITIONED = -2
OPEN_RECEIVES = 4
# What a client can have matched without having written it down: its open receives, and one that it waits in.
UNRECORDED_RECEIPTS = OPEN_RECEIVES + 1
# How long after a fault's repair its hosts may still be silent.
REDIAL_SECONDS = 10


@dataclass
class Message:
    post: Entry
    lane: int
    receiver: int
    size: int
    digest: int
    is_synchronous: bool
    completion: Entry | None = None
    # The record of a send that was buffered or freed.
    forgotten: Entry | None = None
    is_reported_unknown: bool = False
    # The same on standard error, for a sender that has gone.
    is_named_unknown: bool = False
    error: int = 0
    deliveries: list[Entry] = field(default_factory=list)
    returns: list[str] = field(default_factory=list)


@lru_cache(maxsize=1)
def ledger(facts: Facts) -> dict[int, Message]:
    """All that became of each message, by its tag."""
    messages = {}
    for post in facts.of["post"]:
        tag, lane, receiver, size, digest, is_synchronous = post.values
        messages[tag] = Message(post, lane, receiver, size, digest, bool(is_synchronous))
    for entry in facts.of["sent"]:
        sent = messages[entry.values[0]]
        sent.completion, sent.error = entry, entry.values[1]
        sent.returns += [str(entry)] * (sent.error == RETURNED)
    for entry in facts.of["buffered"] + facts.of["freed"]:
        messages[entry.values[0]].forgotten = entry
    for entry in facts.of["unknown"]:
        for tag in UNKNOWN.findall(" ".join(entry.words)):
            messages[int(tag)].is_reported_unknown = True
    for line in facts.record.stderr:
        if "unknown" in line and (found := RETURN.search(line)) and (message := messages.get(int(found[2]))):
            message.is_named_unknown = True
    # What a leaver's open receive holds, its program has not seen, so that must come back.
    for entry in facts.of["received"]:
        if message := messages.get(entry.values[0]):
            message.deliveries.append(entry)
    for entry in facts.of["returned"]:
        if message := messages.get(entry.values[0]):
            message.returns.append(str(entry))
    for text, _, _, tag in told_returns(facts):
        if message := messages.get(tag):
            message.returns.append(text)
    return messages


def told_returns(facts: Facts) -> Iterator[tuple[str, str | None, int, int]]:
    """The text of each, the leaver if it is named, the size and the tag."""
    for text in [" ".join(entry.words) for entry in facts.of["handled"]] + facts.record.stderr:
        if (found := RETURN.search(text)) and "unknown" not in text:
            leaver = LEAVER.search(text)
            yield text, leaver[1] if leaver else None, int(found[1]), int(found[2])


def what_arrives_was_sent(facts: Facts) -> Iterator[str]:
    messages = ledger(facts)
    for entry in facts.of["received"]:
        tag, lane, _, _, _, size, digest = entry.values
        sent = messages.get(tag)
        if not sent or (sent.lane, sent.receiver, sent.size, sent.digest) != (lane, entry.client, size, digest):
            yield f"{entry}, but {sent and sent.post}"
    for entry in facts.of["returned"]:
        tag, size, digest = entry.values
        sent = messages.get(tag)
        if not sent or (sent.post.client, sent.size, sent.digest) != (entry.client, size, digest):
            yield f"{entry}, but {sent and sent.post}"
    for text, member, size, tag in told_returns(facts):
        sent = messages.get(tag)
        if not sent or sent.size != size or member not in (None, facts.members[sent.receiver]):
            yield f"{text}, but {sent and sent.post}"


def a_message_has_at_most_one_fate(facts: Facts) -> Iterator[str]:
    for message in ledger(facts).values():
        if len(message.deliveries) + len(message.returns) > 1:
            yield f"{message.post}; then {[*map(str, message.deliveries), *message.returns]}"


def no_message_is_lost(facts: Facts) -> Iterator[str]:
    given_up = {(entry.client, int(entry.words[2])) for entry in facts.of["failed"]}
    # A leaver cannot test its open sends, so the job's report has a line for each that timed out.
    reported = Counter(found.groups() for line in facts.record.stderr if (found := UNSEEN_TIME_OUT.search(line)))
    for message in ledger(facts).values():
        is_excused = (
            not {message.post.client, message.receiver} <= facts.intact
            or message.error == TIMED_OUT
            or (
                message.lane != 0 and {(message.receiver, message.lane), (message.post.client, message.lane)} & given_up
            )
        )
        if message.deliveries or message.returns or is_excused:
            continue
        pair = (facts.members[message.post.client], facts.members[message.receiver])
        reported[pair] -= not message.forgotten
        if message.completion or message.forgotten or reported[pair] < 0:
            yield f"{message.post}; {message.completion or message.forgotten}"


def has_a_witness(facts: Facts, message: Message) -> bool:
    """Whether a survivor was sure to hold a leaver's list of sends, until their receiver died."""
    left = facts.departures[facts.members[message.post.client]]
    others = set(facts.members) - facts.intact - {message.receiver}
    return (
        facts.departure(facts.members[message.receiver]) == "failure"
        and all(facts.departures.get(facts.members[other], inf) < left for other in others)
        and all(len(seats) > 1 for seats in facts.seats[left:])
    )


def messages_for_the_dead(facts: Facts) -> Iterator[Message]:
    """Those whose send succeeded, from a client that finalised or left, and of which the receiver's log says nothing."""
    # A receipt goes at the match, and a partitioned receive is not looked at for some steps after that.
    awaited = {entry.values[0] for entry in facts.of["awaiting"]}
    for tag, message in ledger(facts).items():
        sender, success = message.post.client, message.completion or message.forgotten
        is_owed = sender in facts.intact and success and not success.values[1] and tag not in awaited
        if is_owed and facts.members[message.receiver] in facts.departures and message.receiver not in facts.intact:
            # A synchronous send's success is its receipt.
            is_settled = message.deliveries or message.returns or message.is_synchronous
            if not is_settled and (sender in facts.finalised or has_a_witness(facts, message)):
                yield message


def a_message_for_the_dead_is_reported(facts: Facts) -> Iterator[str]:
    """As unknown, and no other is. If its sender has left, that is a line on standard error."""
    unreported = defaultdict(list)
    for message in messages_for_the_dead(facts):
        if not (message.is_reported_unknown or message.is_named_unknown and message.post.client in facts.leavers):
            unreported[message.receiver].append(message)
    for receiver, messages in unreported.items():
        if len(messages) > UNRECORDED_RECEIPTS:
            yield f"client {receiver} died with {len(messages)} messages that nobody heard of again: {messages[0].post}"
    for message in ledger(facts).values():
        if message.is_reported_unknown and (message.returns or message.error or message.receiver in facts.intact):
            yield f"{message.post}; {message.completion}; {message.returns}; and also unknown"
        elif message.is_named_unknown and {message.post.client, message.receiver} <= facts.intact:
            yield f"{message.post} is called unknown, and nobody died"


def messages_from_the_dead(facts: Facts) -> Iterator[Message]:
    """Those that a receiver's library had confirmed, and that it could not have given back before their sender died."""
    for message in ledger(facts).values() if facts.plan["sends"] == "confirmed" else []:
        pair = (message.post.client, message.receiver)
        died, left = (facts.departures.get(facts.members[client], inf) for client in pair)
        has_succeeded = message.completion and not message.error and message.lane in (0, PARTITIONED)
        if has_succeeded and pair[0] not in facts.intact and pair[1] in facts.intact and died < left:
            here, there = (facts.domains(client, message.post.time, message.completion.time) for client in pair)
            if not here & there:
                yield message


def a_confirmed_message_outlives_its_sender(facts: Facts) -> Iterator[str]:
    """It is received, or named on standard error when its receiver leaves."""
    for message in messages_from_the_dead(facts):
        if not (message.deliveries or message.returns):
            yield f"{message.post}; {message.completion}"


def messages_keep_their_order(facts: Facts) -> Iterator[str]:
    """Every receive takes any tag, so a pair's messages must match them in the order of their posting."""
    pairs, open_orders = defaultdict(list), defaultdict(list)
    for entry in facts.of["held"]:
        open_orders[entry.client].append(entry.values[1])
    for message in ledger(facts).values():
        # Each partitioned message has a receive of its own.
        if message.lane != PARTITIONED:
            pairs[message.post.client, message.receiver, message.lane].append(message)
    for (sender, receiver, _), messages in pairs.items():
        last_order, skipped = -1, None
        for message in messages:
            if not message.deliveries:
                skipped = skipped or (message if message.returns and message.error != TIMED_OUT else None)
                continue
            delivery = message.deliveries[0]
            order = delivery.values[2]
            if order <= last_order:
                yield f"{delivery} overtook an earlier message"
            # A message comes back also if the receive that it matched was still waiting for its payload.
            was_awaited = any(last_order < open_order < order for open_order in open_orders[receiver])
            if skipped and {sender, receiver} <= facts.intact and not was_awaited:
                yield f"{delivery}, but an earlier message came back: {skipped.returns}"
            last_order, skipped = order, None


def a_status_names_the_sender(facts: Facts) -> Iterator[str]:
    """In the numbering of the world in which the receive was posted, until a barrier has dropped the sender."""
    epoch = 0
    for entry in facts.record.entries:
        if entry.kind == "barrier":
            epoch = int(entry.words[0])
        if entry.kind != "received":
            continue
        tag, _, _, step, source, _, _ = entry.values
        if (message := ledger(facts).get(tag)) and step in facts.worlds:
            sender, world = message.post.client, facts.worlds[step]
            allowed = [world.index(sender) if sender in world else UNDEFINED]
            if source not in allowed + [UNDEFINED] * (facts.departures.get(facts.members[sender], inf) <= epoch):
                yield f"{entry}, but that world was {world} and the sender {sender}"


def a_send_fails_only_for_cause(facts: Facts) -> Iterator[str]:
    for message in ledger(facts).values():
        pair = {message.post.client, message.receiver}
        causes = {
            0: True,
            RETURNED: message.receiver in facts.leavers,
            PROC_FAILED: not pair <= facts.intact,
            TIMED_OUT: facts.plan["has_send_timeout"],
        }
        if not causes.get(message.error) or (message.returns and message.receiver not in facts.leavers):
            yield f"{message.post}; {message.completion}; {message.returns}"
        if message.forgotten and (
            message.forgotten.values[1] == TIMED_OUT or not causes.get(message.forgotten.values[1])
        ):
            yield f"{message.post}; {message.forgotten}"


def a_send_times_out_only_in_a_fault(facts: Facts) -> Iterator[str]:
    """And only when it has waited itself, so that the error is not another send's."""
    for message in ledger(facts).values():
        if message.completion and message.error == TIMED_OUT:
            began, ended = message.post.time, message.completion.time
            is_caused = any(
                fault["began"] < ended and began < fault.get("ended", inf) + REDIAL_SECONDS
                for fault in facts.faults + [{"began": entry.time} for entry in facts.of["obeying"]]
            )
            if ended - began < SEND_TIMEOUT_SECONDS or not is_caused:
                yield f"{message.post}; {message.completion}"


def a_receive_fails_only_for_cause(facts: Facts) -> Iterator[str]:
    """One that names a leaver must fail, and only after all of the leaver's messages."""
    last_orders: dict[tuple[int, int], int] = {}
    for message in ledger(facts).values():
        for entry in message.deliveries:
            if entry.kind == "received" and message.lane == 0:
                last_orders[message.post.client, entry.client] = entry.values[2]
    for entry in facts.of["unreceived"]:
        order, named, error = entry.values
        if error == PROC_ABORTED and named in facts.leavers:
            if named in facts.intact and last_orders.get((named, entry.client), -1) > order:
                yield f"{entry}, but a later receive had a message from that leaver"
        elif error != PROC_FAILED or not facts.has_deaths or named in facts.intact:
            yield str(entry)
    for entry in facts.of["cancelled"]:
        if facts.members.get(entry.values[0]) in facts.departures:
            yield f"{entry}: it was still waiting for a member that had gone"


def a_synchronous_send_waits_for_its_receive(facts: Facts) -> Iterator[str]:
    matched_by_a_leaver = {(entry.values[0], entry.values[2]) for entry in facts.of["held"]}
    # A leaver lists what its open receives hold as it exits, so one that was killed has not.
    killed, unlisted = facts.leavers - {entry.client for entry in facts.of["exit"]}, Counter[int]()
    for tag, message in ledger(facts).items():
        is_complete = message.is_synchronous and message.completion and not message.error
        if is_complete and message.returns and (tag, message.digest) not in matched_by_a_leaver:
            unlisted[message.receiver] += 1
            if unlisted[message.receiver] > OPEN_RECEIVES * (message.receiver in killed):
                yield f"{message.completion}, but {message.returns}"


def sends_into_cuts(facts: Facts) -> Iterator[tuple[Message, float]]:
    """Those that were certainly posted across a cut, each with the time until which that certainly lasted."""
    for message in ledger(facts).values():
        ended = message.completion.time if message.completion else inf
        if cut := facts.cut_between(message.post.client, message.receiver, message.post.time, ended):
            yield message, cut["certain_until"]


def no_send_succeeds_across_a_cut(facts: Facts) -> Iterator[str]:
    for message, healed in sends_into_cuts(facts):
        may_complete = facts.plan["sends"] == "buffered" and not message.is_synchronous and message.size <= 65536
        if message.completion and not message.error and message.completion.time < healed and not may_complete:
            yield f"{message.post}; {message.completion}; but the cut lasted until {healed:.3f}"
    for entry in facts.of["buffered"] if facts.plan["sends"] != "buffered" else []:
        message = ledger(facts)[entry.values[0]]
        cut = facts.cut_between(message.post.client, message.receiver, message.post.time, entry.time)
        if cut and not entry.values[1] and entry.time < cut["certain_until"]:
            yield f"{message.post}; {entry}; but the cut lasted until {cut['certain_until']:.3f}"


RULES = [
    what_arrives_was_sent,
    a_message_has_at_most_one_fate,
    no_message_is_lost,
    a_message_for_the_dead_is_reported,
    a_confirmed_message_outlives_its_sender,
    messages_keep_their_order,
    a_status_names_the_sender,
    a_send_fails_only_for_cause,
    a_send_times_out_only_in_a_fault,
    a_receive_fails_only_for_cause,
    a_synchronous_send_waits_for_its_receive,
    no_send_succeeds_across_a_cut,
]

"""Standard streams, signals and the job's files."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from errno import ENOENT
from math import inf

from record import Facts, archives

PRIME = 4294967291


def check_lines(facts: Facts, where: str, lines: list[str], writers: set[int]) -> Iterator[str]:
    """Each writer's lines are whole, and there once and in order. One that died may lack its last ones."""
    written = Counter(entry.client for entry in facts.of["line"])
    found: dict[int, int] = defaultdict(int)
    for line in lines:
        words = line.split(" ")
        client, number, length = (int(word) if word.isdigit() else -1 for word in (words + [""] * 2)[:3])
        is_whole = words[3:] == [chr(ord("a") + number % 26) * length]
        is_last_of_the_dead = client not in facts.intact and facts.has_deaths and len(words) <= 4
        if is_whole and number != found[client]:
            yield f"{where}: client {client}'s line {number} stands where {found[client]} should"
        elif not is_whole and not is_last_of_the_dead:
            yield f"{where}: a broken line of {len(line)} bytes: {line[:40]}...{line[-40:]}"
        found[client] = number + 1
    for client in writers & facts.intact:
        if found[client] != written[client]:
            yield f"{where}: {found[client]} of client {client}'s {written[client]} lines"


def output_is_whole_and_in_order(facts: Facts) -> Iterator[str]:
    labelled = [line.partition(" ")[::2] for line in facts.record.stdout]
    yield from check_lines(facts, "standard output", [line for _, line in labelled], set(facts.members))
    labels = {str(client): f"[{member[1:]}]" for client, member in facts.members.items()}
    for label, line in labelled:
        if " " in line and labels.get(line.split(" ", 1)[0]) != label:
            yield f"{label} {line[:40]}: another member's label"


def files_hold_every_write_once(facts: Facts) -> Iterator[str]:
    files = facts.record.files
    yield from check_lines(facts, "the common file", files.get("common", "").splitlines(), set(facts.members))
    for client in facts.members:
        yield from check_lines(facts, f"own-{client}", files.get(f"own-{client}", "").splitlines(), {client})
    yield from (str(entry) for entry in facts.of["errno"] if entry.client in facts.intact)


def files_hold_the_last_timeline(facts: Facts) -> Iterator[str]:
    """A line that is written again has another length."""
    written = {(str(entry.client), *entry.words) for entry in facts.of["line"]}
    for name, text in facts.record.files.items():
        heads = [tuple(line.split(" ", 3)[:3]) for line in text.split("\n")[:-1]]
        yield from (f"{name}: {head} is in no log" for head in heads if head not in written and not facts.has_deaths)


def a_write_comes_before_a_later_message(facts: Facts) -> Iterator[str]:
    """Whoever got the message finds the bytes, the length and the name, although nothing was closed or synced."""
    noted = {(*entry.words[:2], str(entry.client)): int(entry.words[2]) for entry in facts.of["noted"]}
    for entry in facts.of["saw"]:
        number = noted.get(tuple(entry.words[:3]))
        if entry.client in facts.intact and (not number or min(map(int, entry.words[3:])) < number):
            yield f"{entry}, but the note was {number}"


def a_reopened_input_is_the_newest(facts: Facts) -> Iterator[str]:
    """A writer that dies may leave a version that is in no log, or half of one."""
    versions = sorted(entry.values for entry in facts.of["renewed"])
    for entry in facts.of["forced"] if not facts.has_deaths else []:
        step, *found = entry.values
        newest = [version for written, version in versions if written <= step][-1:]
        if found != newest * 2:
            yield f"{entry}, but the newest was {newest}"


def one_rank_takes_a_file(facts: Facts) -> Iterator[str]:
    """Of all that rename or remove it at once. The others find it gone."""
    errors = defaultdict(list)
    for entry in facts.of["claimed"]:
        if entry.client in facts.intact:
            errors[entry.values[0]].append(entry.values[1])
    for step, found in errors.items():
        if found.count(0) > 1 or set(found) - {0, ENOENT} or not (0 in found or facts.has_deaths):
            yield f"the claims of step {step} ended with {found}"


def a_file_is_read_on_at_the_same_byte(facts: Facts) -> Iterator[str]:
    offsets: Counter[tuple[int, int]] = Counter()
    for entry in facts.of["read"]:
        number, length, remainder = entry.values
        offset, archive = offsets[entry.client, number], archives()[number % len(archives())]
        offsets[entry.client, number] += length
        due = archive[offset : offset + (length or 1)]
        if (len(due), int.from_bytes(due, "little") % PRIME) != (length, remainder):
            yield f"{entry}: not the bytes from {offset} on"


def input_goes_on_at_the_same_byte(facts: Facts) -> Iterator[str]:
    readers = {facts.members[entry.client] for entry in facts.of["input"]}
    text = "".join(entry.words[0] for entry in facts.of["input"])
    if readers - {"m0"} or not facts.record.stdin.startswith(text):
        yield f"{readers} read {len(text)} bytes, which are not the start of the input"


def a_signal_reaches_each_rank_once(facts: Facts) -> Iterator[str]:
    founders = {seat["member"] for seats in facts.seats[:1] for seat in seats}
    for entry in facts.of["exit"]:
        is_in_the_last_world = entry.client in facts.finalised and entry.client in facts.members
        # A rollback can take back even a founder's first record.
        began = 0 if facts.members.get(entry.client) in founders else facts.logs[entry.client][0].time
        if is_in_the_last_world and entry.values[0] != (began < facts.account["signalled"] < inf):
            yield f"{entry}, and one signal was sent at {facts.account['signalled']}"


RULES = [
    output_is_whole_and_in_order,
    files_hold_every_write_once,
    files_hold_the_last_timeline,
    a_write_comes_before_a_later_message,
    a_reopened_input_is_the_newest,
    one_rank_takes_a_file,
    a_file_is_read_on_at_the_same_byte,
    input_goes_on_at_the_same_byte,
    a_signal_reaches_each_rank_once,
]

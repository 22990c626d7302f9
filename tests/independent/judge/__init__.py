"""The rules, written from the manual alone. Each gives the places at which a record breaks it."""

from collections.abc import Callable, Iterator

from record import Facts, Record

from . import bursts, collectives, endings, epochs, messages, processes, rollbacks, streams

Rule = Callable[[Facts], Iterator[str]]

PARTS = (messages, epochs, collectives, streams, processes, endings, rollbacks, bursts)
RULES: list[Rule] = [rule for part in PARTS for rule in part.RULES]


def apply(rule: Rule, facts: Facts) -> Iterator[str]:
    """One breach can leave another rule without its footing, such as a step with two worlds."""
    try:
        yield from rule(facts)
    except (LookupError, ValueError) as error:
        yield f"the record contradicts itself: {error!r}"


def judge(record: Record) -> dict[str, list[str]]:
    facts = Facts(record)
    return {rule.__name__: breaches for rule in RULES if (breaches := list(apply(rule, facts)))}

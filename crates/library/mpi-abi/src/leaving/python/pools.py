# Waits for the pools of `multiprocessing`.
import sys
import time
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from activity import (
        BUSY_POOL_SECONDS,
        IDLE_TICKS_A_SECOND,
        OWING_SECONDS,
        PATIENCE_SECONDS,
        is_in_file_call,
        ticks,
    )


def is_pool(it: object) -> bool:
    return issubclass(type(it), getattr(sys.modules.get("multiprocessing.pool"), "Pool", ()))


def is_read_ahead(result: Any) -> bool:
    """Whether it is an `imap` that the loop takes its inputs from. The rest is for steps that will not run."""
    return hasattr(result, "_items") and result._index > len(result._items)


def drain_pool(pool: Any, idle_seconds_max: int, busy_seconds_max: int) -> bool:
    """Waits for the tasks that Python's exit handler would drop, and says whether they have all ended."""

    def progress(results: "list[Any]") -> "list[object]":
        return [(it._job in pool._cache, getattr(it, "_number_left", 0), getattr(it, "_index", 0)) for it in results]

    idle_seconds = busy_seconds = 0
    while idle_seconds < idle_seconds_max and busy_seconds < busy_seconds_max:
        results, workers = list(pool._cache.values()), list(pool._pool)
        if all(map(is_read_ahead, results)):
            return True
        before, spent = progress(results), sum(map(ticks, workers))
        time.sleep(1)
        if progress(results) != before:
            idle_seconds = busy_seconds = 0
        elif sum(map(ticks, workers)) - spent >= IDLE_TICKS_A_SECOND:
            busy_seconds += 1
        elif not any(map(is_in_file_call, workers)):
            idle_seconds += 1
    return False


def finish_pool(pool: Any, failures: "list[str]") -> None:
    """An exit handler may yet stop a task that does not end, so this looks again just before the pool is terminated."""
    failure = f"{pool} had not finished its tasks"

    def look_again() -> None:
        if drain_pool(pool, PATIENCE_SECONDS, PATIENCE_SECONDS):
            failures.remove(failure)

    if not drain_pool(pool, OWING_SECONDS, BUSY_POOL_SECONDS):
        failures.append(failure)
        sys.modules["multiprocessing.util"].Finalize(None, look_again, exitpriority=sys.maxsize)

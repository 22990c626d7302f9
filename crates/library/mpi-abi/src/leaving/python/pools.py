# Waits for the pools of `multiprocessing`.
import os
import sys
import time
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from activity import (
        BUSY_POOL_SECONDS,
        IDLE_TICKS_A_SECOND,
        OWING_SECONDS,
        PATIENCE_SECONDS,
        frames_in,
        is_in_file_call,
        ticks,
    )


def is_pool(it: object) -> bool:
    return issubclass(type(it), getattr(sys.modules.get("multiprocessing.pool"), "Pool", ()))


def is_partly_read(result: Any) -> bool:
    return hasattr(result, "_items") and result._index > len(result._items)


def is_receipt(value: object) -> bool:
    """Whether it is what a task gives that is run for its effect. Tasks that go in chunks give a list of those."""
    if isinstance(value, list):
        return bool(value) and all(map(is_receipt, value))
    return value is None or isinstance(value, bool) or isinstance(value, (str, os.PathLike)) and os.path.exists(value)


def is_read_ahead(result: Any) -> bool:
    """Whether it is an `imap` that the loop takes its inputs from. The rest is for steps that will not run."""
    newest = list(result._items)[-1:] if is_partly_read(result) else []
    return any(has_succeeded and not is_receipt(value) for has_succeeded, value in newest)


def has_run_dry(pool: Any, result: Any) -> bool:
    """Whether it is an `imap` in use whose tasks have all ended, and whose iterator may never give another."""
    feeding = [it.f_locals for it in frames_in("multiprocessing.pool", pool._task_handler)]
    made = [it["i"] + 1 for it in feeding if it.get("result_job") == result._job and "i" in it]
    return is_partly_read(result) and made == [result._index]


def drain_pool(pool: Any, idle_seconds_max: int, busy_seconds_max: int) -> bool:
    """Waits for the tasks that Python's exit handler would drop, and says whether they have all ended."""

    def progress(results: "list[Any]") -> "list[object]":
        return [(it._job in pool._cache, getattr(it, "_number_left", 0), getattr(it, "_index", 0)) for it in results]

    idle_seconds = busy_seconds = 0
    while idle_seconds < idle_seconds_max and busy_seconds < busy_seconds_max:
        results, workers = list(pool._cache.values()), list(pool._pool)
        if all(is_read_ahead(it) or has_run_dry(pool, it) for it in results):
            return True
        before, spent = progress(results), sum(map(ticks, workers))
        time.sleep(1)
        if progress(results) != before:
            idle_seconds = busy_seconds = 0
        elif sum(map(ticks, workers)) - spent >= IDLE_TICKS_A_SECOND:
            busy_seconds += 1
        elif not any(map(is_in_file_call, workers)):
            idle_seconds += 1
    # A loop that has read all there is was waiting for an input, which may never come.
    return all(is_read_ahead(it) or is_partly_read(it) and not it._items for it in list(pool._cache.values()))


def finish_pool(pool: Any, failures: "list[str]") -> None:
    """An exit handler may yet stop a task that does not end, so this looks again just before the pool is terminated."""
    failure = f"{pool} had not finished its tasks"

    def look_again() -> None:
        if drain_pool(pool, PATIENCE_SECONDS, PATIENCE_SECONDS):
            failures.remove(failure)

    if not drain_pool(pool, OWING_SECONDS, BUSY_POOL_SECONDS):
        failures.append(failure)
        sys.modules["multiprocessing.util"].Finalize(None, look_again, exitpriority=sys.maxsize)
    elif pool._cache:
        os.write(2, b"causeway: a rank that was leaving dropped the rest of an imap that it had begun to read\n")

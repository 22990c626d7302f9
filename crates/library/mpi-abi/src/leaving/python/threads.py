# Waits for the program's threads, executors and processes.
import gc
import os
import queue
import sys
import threading
from typing import TYPE_CHECKING, Any, Callable

if TYPE_CHECKING:
    from activity import IDLE_TICKS_A_SECOND, OWING_SECONDS, PATIENCE_SECONDS, frames_in, is_in_file_call, ticks
    from pools import finish_pool, is_pool

EXECUTORS = "concurrent.futures.thread"


def owes_work(helper: Any) -> bool:
    """Whether it is an executor's thread with tasks that have yet to begin, or that other processes run."""
    tasks = getattr(sys.modules.get(EXECUTORS), "_threads_queues", {}).get(helper)
    if tasks is None:
        return bool(getattr(helper, "pending_work_items", None))
    return bool(frames_in("subprocess", helper) or futures_in(tasks))


def futures_in(tasks: Any) -> "list[Any]":
    held = gc.get_referents(tasks)  # The tasks, or a list of them.
    lists = [it for it in held if isinstance(it, list)]
    return [it.future for it in held + gc.get_referents(*lists) if hasattr(it, "future") and not it.future.done()]


def futures_behind_input(helper: Any) -> "list[Any]":
    """The tasks of an executor's thread that waits for a command whose input the program has yet to close."""
    commands, tasks = (
        [it.f_locals.get("self") for it in frames_in(name, helper)] for name in ("subprocess", EXECUTORS)
    )
    inputs = [it.stdin for it in commands if not getattr(it, "_communication_started", True)]
    running = [it.future for it in tasks if hasattr(it, "future")]
    if not running or all(it is None or it.closed for it in inputs):
        return []
    return running + futures_in(sys.modules[EXECUTORS]._threads_queues.get(helper))


def threads_stage(failures: "list[str]", postponed: "list[Any]") -> Callable[[], None]:
    """Gives the function that waits for the program's threads, and bounds all joins."""
    idle_seconds = PATIENCE_SECONDS
    # Nothing has asked a plain thread to stop, so it may be busy for ever.
    unasked_rounds_max = 6
    owing_rounds_max = OWING_SECONDS // PATIENCE_SECONDS
    given_up: "list[Any]" = []
    queues = [it for it in gc.get_objects() if issubclass(type(it), (queue.Queue, queue.SimpleQueue))]

    def backlog() -> int:
        """A thread that has ended in a call of MPI may hold a queue's lock, so this takes none."""
        return sum(it._qsize() if isinstance(it, queue.Queue) else it.qsize() for it in queues)

    def wait_while_working(helper: Any, join: Any, busy_rounds: float) -> None:
        """The code that would stop a helper may come after the loop, so only one that works is waited for."""
        nonlocal idle_seconds
        least, owing_rounds = backlog(), 0
        while busy_rounds > 0:
            before, seconds = ticks(helper), PATIENCE_SECONDS if least or owes_work(helper) else idle_seconds
            was_in_call = is_in_file_call(helper)
            join(helper, seconds)
            if not helper.is_alive():
                return
            left = backlog()
            if left < least:
                least = left
            elif ticks(helper) - before >= IDLE_TICKS_A_SECOND * seconds:
                busy_rounds -= 1
            elif was_in_call or is_in_file_call(helper):  # A cut or a slow disk holds it up.
                continue
            elif futures_behind_input(helper):
                postponed.extend(futures_behind_input(helper))
                given_up.append(helper)
                return
            elif owes_work(helper) and owing_rounds < owing_rounds_max:
                owing_rounds += 1
            else:
                break
        if owes_work(helper):
            failures.append(f"{helper.name} had not finished its tasks")
        idle_seconds = 1  # The others have had that time too.
        given_up.append(helper)
        state = "idle" if busy_rounds else "busy"
        os.write(2, f"causeway: a rank that was leaving gave up waiting for its {state} {helper.name}\n".encode())
        if hasattr(helper, "terminate"):
            helper.terminate()

    def bound_joins(kind: Any) -> None:
        join = kind.join

        def bounded(helper: Any, timeout: "float | None" = None) -> None:
            wait_while_working(helper, join, float("inf")) if timeout is None else join(helper, timeout)

        kind.join = bounded

    def finish() -> None:
        # Executors end their workers here.
        handlers = getattr(threading, "_threading_atexits", [])
        while handlers:
            handlers.pop()()
        passed_over = threading.current_thread(), threading.main_thread()
        for thread in threading.enumerate():
            if not thread.daemon and thread.is_alive() and thread not in (*passed_over, *given_up):
                wait_while_working(thread, join_thread, unasked_rounds_max)
        for pool in filter(is_pool, gc.get_objects()):
            if hasattr(pool, "_cache") and pool._state != "TERMINATE":
                finish_pool(pool, failures)

    join_thread = threading.Thread.join
    bound_joins(threading.Thread)
    if "multiprocessing.process" in sys.modules:
        bound_joins(sys.modules["multiprocessing.process"].BaseProcess)
    return finish

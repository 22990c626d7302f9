# Does for a leaver what the end of its `with` blocks and of the interpreter would have done. A call that needs a
# message never returns. The stage that it was in is then called again, and goes on with its next part.
import atexit
import contextlib
import gc
import io
import os
import queue
import stat
import sys
import threading
import time
import types
from typing import Any, Callable, Iterator, Sequence

Stage = Callable[[], None]

# System calls of x86-64. The transfers are `read`, `write` and their kin, which may be on a pipe or a socket too.
TRANSFERS = {0, 1, 17, 18, 19, 20, 40, 295, 296, 326, 327, 328}
# `open` to `lstat`, `access`, `msync`, `fsync` to `lchown`, `getdents64`, `openat` to `faccessat`, and newer kin.
FILE_CALLS = {*range(2, 7), 21, 26, *range(74, 95), 217, *range(257, 270), 280, 285, 316, 332}
OPEN, OPENAT = 2, 257

EXECUTORS = "concurrent.futures.thread"
# How long an idle thread or process is waited for.
PATIENCE_SECONDS = 5
# The same for an executor that has tasks left.
OWING_SECONDS = 60
# The same for a pool that is busy and finishes no task. A program may mean to terminate it.
BUSY_POOL_SECONDS = 600
IDLE_TICKS_A_SECOND = 2


def folder_of(helper: Any) -> str:
    return f"/proc/{helper.pid}" if hasattr(helper, "terminate") else f"/proc/self/task/{helper.native_id}"


def ticks(helper: Any) -> int:
    """The processor time of a process, or of one thread."""
    try:
        with open(f"{folder_of(helper)}/stat", "rb") as figures:
            return sum(map(int, figures.read().rpartition(b")")[2].split()[11:15]))
    except (OSError, AttributeError):  # It has ended, or this Python does not tell.
        return 0


def opens_fifo(folder: str, call: "list[str]") -> bool:
    """That waits for the other end, which may never come."""
    if int(call[0]) not in (OPEN, OPENAT):
        return False
    base, address = (f"fd/{int(call[1], 16)}", call[2]) if int(call[0]) == OPENAT else ("cwd", call[1])
    if not os.path.lexists(f"{folder}/{base}"):  # It is `AT_FDCWD`.
        base = "cwd"
    try:
        with open(f"{folder}/mem", "rb") as memory:
            name = os.pread(memory.fileno(), 4096, int(address, 16)).partition(b"\0")[0]
        return stat.S_ISFIFO(os.stat(os.path.join(folder, base, os.fsdecode(name))).st_mode)
    except OSError:
        return False


def is_in_file_call(helper: Any) -> bool:
    try:
        with open(f"{folder_of(helper)}/syscall") as line:
            call = line.read().split()
        if int(call[0]) in TRANSFERS:
            return stat.S_ISREG(os.stat(f"{folder_of(helper)}/fd/{int(call[1], 16)}").st_mode)
        return int(call[0]) in FILE_CALLS and not opens_fifo(folder_of(helper), call)
    except (OSError, AttributeError, ValueError):  # It has ended, or it runs.
        return False


def frames_in(module: str, thread: Any) -> "list[Any]":
    """The thread's frames of that module, from the innermost on."""
    frame: Any = sys._current_frames().get(thread.ident)
    found = []
    while frame:
        if frame.f_globals.get("__name__") == module:
            found.append(frame)
        frame = frame.f_back
    return found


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


def threads_stage(failures: "list[str]", postponed: "list[Any]") -> Stage:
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


def work_stage(finish_threads: Stage) -> Stage:
    """Gives the first stage: threads and then exit handlers, in the interpreter's own order."""
    begun: "list[object]" = []

    class Sieve:
        """`atexit` shows its handlers only by comparing them with one that is to be unregistered."""

        def __init__(self, unwanted: Sequence[int] = ()) -> None:
            self.seen: "list[object]" = []
            self.unwanted = unwanted

        def __eq__(self, handler: object) -> bool:
            self.seen.append(handler)
            return len(self.seen) - 1 in self.unwanted

    def newest() -> None:
        """Shows at which end of the list the handlers begin to run."""

    def code_of(handler: Any) -> object:
        handler = getattr(handler, "func", handler)
        return getattr(handler, "__code__", None) or getattr(handler.__call__, "__code__", None)

    def forget_begun() -> None:
        atexit.register(newest)
        sieve: Any = Sieve()
        atexit.unregister(sieve)
        handlers = list(enumerate(sieve.seen))[:: 1 if sieve.seen[0] is newest else -1]
        codes, done = [code_of(handler) for _, handler in handlers], 1
        for code in begun:
            if code in codes[done:]:
                done = codes.index(code, done) + 1
        # A compiled handler begins unseen.
        sieve = Sieve([at for at, _ in handlers[: max(done, 2)]])
        atexit.unregister(sieve)

    def finish() -> None:
        here = sys._getframe()

        def note(frame: Any, event: str, _: object) -> None:
            if event == "call" and frame.f_back is here:
                begun.append(frame.f_code)

        sys.setprofile(None)
        forget_begun() if begun else finish_threads()
        begun[:] = [here.f_code]
        sys.setprofile(note)
        atexit._run_exitfuncs()
        sys.setprofile(None)

    return finish


def find_finalisable() -> "list[Any]":
    """The objects whose `__del__` is the program's own, or a package's if they are globals of the main module."""
    named = set(map(id, list(vars(sys.modules["__main__"]).values())))
    standard = os.path.dirname(threading.__file__) + os.sep, "<frozen"

    def is_wanted(it: object) -> bool:
        method = getattr(type(it), "__del__", None)
        if not isinstance(method, types.FunctionType):
            return False
        source = method.__code__.co_filename
        return id(it) in named if "-packages/" in source else not source.startswith(standard)

    return list(filter(is_wanted, gc.get_objects()))


def finalise(it: object) -> None:
    """Unlike a plain call of `__del__`, this keeps it from running again if the object is freed."""
    import ctypes

    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyObject_CallFinalizer", ctypes.pythonapi))(ctypes.py_object(it))


def files_stage(failures: "list[str]", postponed: "list[Any]") -> Stage:
    """Gives the last stage, which closes each stream after all that write into it, such as archives."""
    unclosed: "Iterator[tuple[Any, bool]] | None" = None

    def is_stream(it: object) -> bool:
        return issubclass(type(it), io.IOBase)

    def depth(it: object) -> int:
        """Where no reference tells, an object writes into those that are deeper."""
        if not is_stream(it) or isinstance(it, io.TextIOBase):
            return is_stream(it)
        return 2 if type(it).__module__ != "_io" else 3 + isinstance(it, io.RawIOBase)

    def is_writing(stream: Any) -> bool:
        try:
            return not stream.closed and stream.writable()
        except Exception:  # It is detached, or was never opened.
            return False

    def is_standard(stream: Any) -> bool:
        try:
            return stream.fileno() in range(3)
        except Exception:  # It has no descriptor.
            return False

    def has(it: object, method: str) -> bool:
        return any(method in vars(kind) for kind in type(it).__mro__)

    def held_by(it: object) -> "set[int]":
        held = gc.get_referents(it)
        with contextlib.suppress(AttributeError):
            held += object.__getattribute__(it, "__dict__").values()
        return set(map(id, held))

    def find_handles(closable: "list[Any]") -> "list[Any]":
        """Other libraries' files, which hold no stream: those of open `with` blocks, and compiled ones."""
        methods = [it for it in gc.get_objects() if type(it) is types.MethodType]
        entered = {id(it.__self__) for it in methods if getattr(it, "__name__", "") == "__exit__"}
        standard = getattr(sys, "stdlib_module_names", ("mmap", "sqlite3"))
        return [
            it
            for it in closable
            if has(it, "__exit__")
            and str(type(it).__module__).partition(".")[0] not in standard
            and (id(it) in entered or not isinstance(type(it).close, types.FunctionType))
        ]

    def needs_closing(it: Any) -> bool:
        """netCDF raises an error for a file that is closed already, and for a group within a file."""
        if not has(it, "isopen"):
            return True
        return bool(it.isopen() if callable(it.isopen) else it.isopen) and getattr(it, "parent", None) is None

    def find_writers() -> "list[Any]":
        """The open streams, what holds one and is meant to be closed, and what closes itself at Python's exit."""
        closable = [it for it in gc.get_objects() if hasattr(type(it), "close") and not is_pool(it)]
        found = [it for it in closable if is_stream(it) and is_writing(it)]
        others = [it for it in closable if not is_stream(it) and (has(it, "__exit__") or has(it, "__del__"))]
        found += find_handles(others)
        others = [it for it in others if has(it, "__dict__")]  # Not generators, whose `close` unwinds them.
        found += [it for it in others if has(it, "__del__") and (has(it, "__exit__") or has(it, "write"))]
        while True:
            known = set(map(id, found))
            files = {id(it) for it in found if not is_standard(it) and type(it) not in (io.BytesIO, io.StringIO)}
            holders = [it for it in others if id(it) not in known and held_by(it) & files]
            if not holders:
                return found
            found += holders

    def outermost_first(writers: "list[Any]") -> Iterator[Any]:
        holders: "dict[int, list[Any]]" = {}
        seen: "set[int]" = set()
        for writer in writers:
            for held in held_by(writer):
                holders.setdefault(held, []).append(writer)

        def after_holders(some: "list[Any]") -> Iterator[Any]:
            for writer in some:
                if id(writer) not in seen:
                    seen.add(id(writer))
                    yield from after_holders(holders.get(id(writer), []))
                    yield writer

        return after_holders(writers)

    def find_all() -> "Iterator[tuple[Any, bool]]":
        """Says of each whether it is to be closed. If so it is not finalised too, which might write its end twice."""
        writers = {id(it): it for it in find_writers()}
        others = [it for it in find_finalisable() if id(it) not in writers]
        # A `__del__` may close a stream, so it comes as late as it can: just before one that its object holds.
        return ((it, id(it) in writers) for it in outermost_first([*sorted(writers.values(), key=depth), *others]))

    def close_writers() -> None:
        nonlocal unclosed
        unclosed = unclosed or find_all()
        for writer, is_closable in unclosed:
            try:
                if not is_closable:
                    finalise(writer)
                elif not is_stream(writer):
                    if needs_closing(writer):
                        writer.close()
                elif is_writing(writer):
                    writer.flush() if is_standard(writer) else writer.close()
            except BrokenPipeError:  # Its reader has ended, which Python's own exit passes over too.
                pass
            except Exception as failure:
                if type(failure).__module__ == "mpi4py.MPI":  # It needs a message, and ends there like a handler.
                    os.write(2, f"causeway: a rank that was leaving could not close {writer}: {failure}\n".encode())
                else:
                    failures.append(f"{writer}: {failure}")

    def write_out() -> None:
        nonlocal unclosed
        close_writers()
        if postponed:
            try:
                while postponed:
                    postponed.pop(0).result(OWING_SECONDS)
            except Exception as failure:  # It may have needed a stream that is closed by now.
                failures.append(f"a task that waited for a command did not finish: {failure!r}")
            unclosed = None
            close_writers()
        if failures:
            raise OSError("; ".join(failures))

    return write_out


gc.unfreeze()  # `gc.get_objects` leaves frozen objects out.
losses: "list[str]" = []
late_tasks: "list[Any]" = []
finish_work = work_stage(threads_stage(losses, late_tasks))
write_out = files_stage(losses, late_tasks)

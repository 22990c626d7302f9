# Does for a leaver what the end of its `with` blocks and of the interpreter would have done. This runs among the
# program's own globals, so it adds few names. A call that needs a message never returns. The stage that it was in is
# then called again, and goes on with its next part.
from typing import Callable as _causeway_Callable

_causeway_Stage = _causeway_Callable[[], None]


def _causeway_threads() -> _causeway_Stage:
    """Gives the function that waits for the program's threads, and bounds all joins."""
    import gc
    import os
    import queue
    import sys
    import threading
    from typing import Any

    patience_seconds = idle_seconds = 5
    idle_ticks_a_second = 2
    # Nothing has asked a plain thread to stop, so it may be busy for ever.
    unasked_rounds_max = 6
    given_up: "list[Any]" = []
    queues = [it for it in gc.get_objects() if issubclass(type(it), (queue.Queue, queue.SimpleQueue))]

    def backlog() -> int:
        """A thread that has ended in a call of MPI may hold a queue's lock, so this takes none."""
        return sum(it._qsize() if isinstance(it, queue.Queue) else it.qsize() for it in queues)

    def ticks(helper: Any) -> int:
        """The processor time of a process, or of one thread."""
        try:
            folder = helper.pid if hasattr(helper, "terminate") else f"self/task/{helper.native_id}"
            with open(f"/proc/{folder}/stat", "rb") as stat:
                return sum(map(int, stat.read().rpartition(b")")[2].split()[11:15]))
        except (OSError, AttributeError):  # It has ended, or this Python does not tell.
            return 0

    def wait_while_working(helper: Any, join: Any, busy_rounds: float) -> None:
        """The code that would stop a helper may come after the loop, so only one that works is waited for."""
        nonlocal idle_seconds
        least = backlog()
        while busy_rounds > 0:
            before, seconds = ticks(helper), patience_seconds if least else idle_seconds
            join(helper, seconds)
            if not helper.is_alive():
                return
            left = backlog()
            if left < least:
                least = left
            elif ticks(helper) - before < idle_ticks_a_second * seconds:
                break
            else:
                busy_rounds -= 1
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

    join_thread = threading.Thread.join
    bound_joins(threading.Thread)
    if "multiprocessing.process" in sys.modules:
        bound_joins(sys.modules["multiprocessing.process"].BaseProcess)
    return finish


def _causeway_work(finish_threads: _causeway_Stage) -> _causeway_Stage:
    """Gives the first stage: threads and then exit handlers, in the interpreter's own order."""
    import atexit
    import sys
    from typing import Any, Sequence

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


def _causeway_files() -> _causeway_Stage:
    """Gives the last stage, which closes each stream after all that write into it, such as archives."""
    import contextlib
    import gc
    import io
    import os
    from typing import Any, Iterator

    unclosed: "Iterator[Any] | None" = None
    failures: "list[str]" = []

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

    def find_writers() -> "list[Any]":
        """The open streams, what holds one and is meant to be closed, and what closes itself at Python's exit."""
        closable = [it for it in gc.get_objects() if hasattr(type(it), "close")]
        found = [it for it in closable if is_stream(it) and is_writing(it)]
        others = [it for it in closable if not is_stream(it) and (has(it, "__exit__") or has(it, "__del__"))]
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

        return after_holders(sorted(writers, key=depth))

    def write_out() -> None:
        nonlocal unclosed
        unclosed = unclosed or outermost_first(find_writers())
        for writer in unclosed:
            try:
                if not is_stream(writer):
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
        if failures:
            raise OSError("; ".join(failures))

    return write_out


_causeway_finish_work = _causeway_work(_causeway_threads())
_causeway_write_out = _causeway_files()

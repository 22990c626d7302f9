# Closes the program's streams and files, and finalises its objects.
import contextlib
import gc
import io
import os
import sys
import threading
import types
from typing import TYPE_CHECKING, Any, Callable, Iterator

if TYPE_CHECKING:
    from activity import OWING_SECONDS
    from pools import is_pool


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


def files_stage(failures: "list[str]", postponed: "list[Any]") -> Callable[[], None]:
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

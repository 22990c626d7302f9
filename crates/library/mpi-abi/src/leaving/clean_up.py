def _causeway_clean_up() -> None:
    """Does for a leaver what the end of its `with` blocks and of the interpreter would have done."""
    import atexit
    import gc
    import io
    import os
    import sys
    from typing import Any

    idle_seconds = 5
    idle_ticks_a_second = 2

    def depth(stream: io.IOBase) -> int:
        """A stream writes into those that are deeper."""
        if isinstance(stream, io.TextIOBase):
            return 0
        return 1 if type(stream).__module__ != "_io" else 2 + isinstance(stream, io.RawIOBase)

    def is_writing(stream: io.IOBase) -> bool:
        try:
            return not stream.closed and stream.writable()
        except Exception:  # It is detached, or was never opened.
            return False

    def is_standard(stream: io.IOBase) -> bool:
        try:
            return stream.fileno() <= 2
        except Exception:  # It has no descriptor.
            return False

    def write_out() -> list[str]:
        failures = []
        for stream in sorted((it for it in gc.get_objects() if issubclass(type(it), io.IOBase)), key=depth):
            try:
                if is_writing(stream):
                    stream.flush() if is_standard(stream) else stream.close()
            except BrokenPipeError:  # Its reader has ended, which Python's own exit passes over too.
                pass
            except OSError as failure:
                failures.append(f"{stream}: {failure}")
        return failures

    def ticks(helper: Any) -> int:
        """The processor time of a process, or of one thread."""
        try:
            folder = helper.pid if hasattr(helper, "terminate") else f"self/task/{helper.native_id}"
            with open(f"/proc/{folder}/stat", "rb") as stat:
                return sum(map(int, stat.read().rpartition(b")")[2].split()[11:15]))
        except (OSError, AttributeError):  # It has ended, or this Python does not tell.
            return 0

    def bound_joins(kind: Any) -> None:
        """The code that would stop a helper may come after the loop, so only one that works is waited for."""
        join = kind.join

        def join_while_working(helper: Any, timeout: Any = None) -> None:
            nonlocal idle_seconds
            if timeout is not None:
                join(helper, timeout)
                return
            while True:
                before = ticks(helper)
                join(helper, idle_seconds)
                if not helper.is_alive():
                    return
                if ticks(helper) - before < idle_ticks_a_second * idle_seconds:
                    break
            idle_seconds = 1  # The others have had that time too.
            os.write(2, f"causeway: a rank that was leaving gave up waiting for its idle {helper.name}\n".encode())
            if hasattr(helper, "terminate"):
                helper.terminate()

        kind.join = join_while_working

    for module, name in ("threading", "Thread"), ("multiprocessing.process", "BaseProcess"):
        if module in sys.modules:
            bound_joins(getattr(sys.modules[module], name))
    atexit._run_exitfuncs()
    failures = write_out()
    if failures:
        raise OSError("; ".join(failures))


_causeway_clean_up()

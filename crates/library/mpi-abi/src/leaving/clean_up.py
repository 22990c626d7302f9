def _causeway_clean_up() -> None:
    """Does for a leaver what the end of its `with` blocks and of the interpreter would have done."""
    import atexit
    import gc
    import io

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

    atexit._run_exitfuncs()
    failures = []
    for stream in sorted((it for it in gc.get_objects() if issubclass(type(it), io.IOBase)), key=depth):
        try:
            if is_writing(stream):
                stream.flush() if is_standard(stream) else stream.close()
        except OSError as failure:
            failures.append(f"{stream}: {failure}")
    if failures:
        raise OSError("; ".join(failures))


_causeway_clean_up()

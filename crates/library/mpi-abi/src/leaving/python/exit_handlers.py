# Runs each of Python's exit handlers once, even if some never return.
import atexit
import sys
from typing import Any, Callable, Sequence


def work_stage(finish_threads: Callable[[], None]) -> Callable[[], None]:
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

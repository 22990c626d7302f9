# Ends the open transactions of SQLite, which the process's end would roll back.
import gc
import sys
import threading
import types
from typing import Any


def has_uncommitted_rows(connection: Any) -> bool:
    try:
        return bool(connection.in_transaction)
    except Exception:  # It is closed.
        return False


def is_in_memory(connection: Any) -> bool:
    cursor = connection.cursor()
    cursor.row_factory = None
    return not any(file for _, _, file in cursor.execute("pragma database_list").fetchall())


def commit_databases(failures: "list[str]") -> None:
    """Commits as the end of a `with` block does. Any other transaction may be half done, as may another thread's."""
    kind = getattr(sys.modules.get("sqlite3"), "Connection", None)
    if kind is None:
        return
    objects = gc.get_objects()
    exits = [it for it in objects if type(it) is types.BuiltinMethodType and it.__name__ == "__exit__"]
    entered = {id(it.__self__) for it in exits if threading.active_count() == 1}
    for connection in [it for it in objects if issubclass(type(it), kind) and has_uncommitted_rows(it)]:
        try:
            if id(connection) in entered:
                connection.commit()
            elif not is_in_memory(connection):
                failures.append(f"{connection} has a transaction that the program has not committed")
        except Exception as failure:
            failures.append(f"{connection}: {failure}")

# How a process ends

Finalising, leaving, closing the last session and aborting each had a sequence of its own, and testers (models) found a fault in every one.
Where no observation is given, a choice was only reasoned.

## One order

A leaver used to seal, switch MPI off and call `exit`, so its handlers found MPI dead.

| Option | Verdict |
|---|---|
| Clean up first, and seal in the library's destructor | Built first, and its tests passed. But an exit handler may free the buffer of an open send, which the seal then reads |
| **Seal and be dismissed first, and leave MPI on** | Chosen. Calls that need no message work in exit handlers, such as MPI-IO on `MPI_COMM_SELF` |

The library's last step is a destructor in `.fini_array`. An `atexit` entry would run before the handlers that were registered earlier.

A part of the clean-up that needed a message used to call `exit`, which skipped every stage before C's own. It now calls the list of stages anew, and each goes on after the part that it was in.
Returning the error instead would let unchecked code write a result that it never got. mpi4py does get the error: cutting its `allgather` short left a lock held, and the next handler hung.

## What other languages have buffered

| Python | Verdict |
|---|---|
| `Py_Exit` | Tried by the model that grouped the bugs: the file stays empty, since frames that never end keep it alive |
| Raise `SystemExit` in the caller | `with` and `finally` would run, but so would `except: comm.Abort()`, and compiled code between Python and the barrier would go on |
| **Run `atexit`, then close every `io` object, outermost first** | Chosen. Guessing the order from types closed a `GzipFile` before its buffer, so references now decide. What holds a stream and is meant to be closed, such as a `ZipFile`, is closed first |
| Run the `__exit__` of each open `with` block | It would commit and publish what is half done |

| C++ | Verdict |
|---|---|
| A forced unwind | Runs `catch (...)`, which in MPI programs calls `MPI_Abort`, and terminates at `noexcept` |
| Stand in for `filebuf::open` and `close`, and keep a list | Touches every C++ job, misses moved streams, and must guess which libstdc++ to forward to |
| Refuse the leave while a stream is open | Refuses every program with a log |
| **Search the leaver's memory** | Chosen. It runs only in a leaver that has a writable `FILE` with no buffer. An object counts if it has the virtual table and holds such a `FILE` |

A program with libstdc++ linked in statically has no symbols to go by, and is not helped.

## Aborting

| Option | Verdict |
|---|---|
| Tell the agent, then flush | The agent kills the job, and the last words are lost |
| Tell the keeper, which kills after a grace | A rank has no channel to its keeper, and may be in another pid namespace |
| Flush without locks | No C library promises a way |
| **Set a timer, then flush and tell; the timer's handler tells too** | Chosen. A stuck abort costs 5 s |

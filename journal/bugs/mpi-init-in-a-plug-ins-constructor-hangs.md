# MPI_Init never returns if a library calls it while dlopen loads that library

- Status: fixed
- Test: `tests/bugs/mpi/calls/mpi-init-in-a-plug-ins-constructor-hangs`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (a plug-in or a Python extension with a static object that starts MPI; no fault, move or snapshot)
- Promise: I1
- Shows: a program loads a library whose constructor calls `MPI_Init`. Expected "ok", as under stock MPICH. Every rank stays in `MPI_Init` for good.
- Repeats: 3 of 3; the control (the program calls `MPI_Init` before `dlopen`) is right 3 of 3.
- The tester's cause: crates/library/mpi/src/runtime.rs:160 waits for the agent's first notice, which only the background thread reads (endpoint/src/background.rs:38). Proved with gdb: as it starts, that thread blocks in `__cxa_thread_atexit_impl` on the loader's lock, which `dlopen` holds through the constructors.
- The tester's idea for a fix: read the first notice on the calling thread, in `Conversation::begin`. The constructor may go on to communicate, so also keep the thread from needing that lock: start it with `pthread_create`, and with no thread-local that has a destructor.
- Found by: the mpi tester (a model)

## The fix

`MPI_Init` reads the agent's first notice on the calling thread. The library's thread still starts only when `dlopen` returns, so a constructor may communicate, but may not wait for a spawn or call `MPI_Finalize`.

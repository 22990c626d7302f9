# A Python leaver with a multiprocessing helper never exits, and neither `leave` nor the job ever ends

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-python-leaver-with-a-helper-process-hangs-the-job`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (a `multiprocessing.Process`, such as a writer, that the program stops after its loop or in `finally`)
- Regression: yes
- Promise: E9, E4 (a pending resize settles by itself), E17
- Shows: `leave --deadline 10` is still waiting after 20 s, and `run` 15 s after the survivors were told to finish. `status` says "leavers have not exited". The release does both at once. An `atexit` function that joins a thread which the program would have stopped hangs alike.
- Repeats: 3 of 3; the control (a daemon process) is right in 3 of 3, and so is the release with the trigger.
- The tester's cause: crates/library/mpi-abi/src/leaving/clean_up.py (read). `atexit._run_exitfuncs()` runs multiprocessing's handler, which joins every child that is no daemon. The code that would stop the child never runs in a leaver, and nothing bounds the clean-up. The streams are flushed only after it.
- The tester's idea for a fix: terminate `multiprocessing.active_children()` first, and flush the streams before the handlers as well as after. Bound a dismissed leaver's clean-up, or at least name on standard error a leaver that has not exited.
- Also: a buffered pipe to a child that has ended (`Popen(stdin=PIPE)`) gives EPIPE in the same script, and the whole job then fails with "departing member exited with status 1". The release exits with 0, and Python's own exit ignores it. Seen once.
- Found by: the tester of the first fixes (a model)

## The fix

In a leaver, a `join` with no time-out on a thread or a process waits only while that helper works. After 5 s with under 2% of a core it gives up, says so, and terminates a process. Later joins allow 1 s.
Terminating all children first, or a fixed bound, would cut off a writer that an exit handler has told to finish. A broken pipe at the last flush is passed over.

What remains: a helper that spins, or a handler that waits on a queue or an event, still holds the leaver. A helper that waits 5 s for a slow disk is taken for idle; the release waited for none.

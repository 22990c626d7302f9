# The processor time in /proc/self/stat starts again from zero in a move

- Status: fixed
- Test: `tests/bugs/migration/processes/processor-time-in-proc-goes-back-in-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a program that reads it there, as `psutil` does
- Promise: processor time goes on
- Shows: 200 ticks before the move, and 1 after it.
- Cause: the new copy is a new process, and Linux has no call that sets those counters.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

| Way | Verdict |
|---|---|
| Refuse or stop a rank that reads the file | `psutil` reads it merely to identify a process, so most Python models would be caught |
| An edited copy at `open` | Frozen for a program that keeps the file open. Renewing it takes a stand-in for each way to seek, and a missed one gives a new wrong answer |
| **Edit the line as it is read** (built) | The file stays the kernel's, and a missed way gives what it gave before |

The library stands in for `read` and `pread`. In a moved process, bytes that begin with a pid and a bracket and end a line make it ask which file that is, so it keeps no table of descriptors.
The C library's streams read past it, so `fopen` wraps a stream on that file in another. A thread's file is covered too. The times are rounded up, so each may be a tick ahead, and may lose that tick in the next move.

`psutil` 7.2 then showed 2.00, 2.01 and 2.02 s through two moves, and a C++ stream 200, 201 and 202 ticks. That run found a second fault: the start time changed too, so `Process.is_running` was false of the rank itself.
The line now has the first one.

A read of less than the whole line is left as it is, and so is [the file of another process](a-command-sees-its-ranks-processor-time-go-back-in-a-move.md).

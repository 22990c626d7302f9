# A rollback drops an outsider's alarm that a `signalfd` took

- Status: open
- Test: `tests/bugs/rollback/a-rollback-drops-an-outsiders-alarm-that-a-signalfd-took`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an outsider that asks for something by `SIGALRM` or another exempt signal, of a program that takes it by a `signalfd` or with no wrapper
- Promise: a rollback drops no signal silently
- Shows: after a lost node the file that was written for the signal is gone, and the job gives 0.
- Cause: alarms, and the signals of children, faults, descriptors and job control, do not count as contacts where their sender is unseen.
- Found by: the author of [the rule](../effects-outside-the-job.md#signals-that-nobody-sees), by reading, and scripted by a fixer (both models)

## Why it is open

These were reasoned, and none was built.

| Way | Verdict |
|---|---|
| Count these signals too | An event loop with a timer or a child could never roll back, and every command with a time limit would cost a snapshot. Two scripts demand those rollbacks |
| Count an alarm unless the process has set a timer | It leaves the other 21 signals, and every program that has both uses |
| Read each signal's sender | Only the taker or its tracer can, and a `signalfd` hides it from a tracer too. To show every `read` would slow every program |

A second reader (a model) agrees that there is no fix, also by reasoning. An outsider's alarm differs from a timer's only in its `siginfo`, and a refusal by any other sign catches ordinary event loops.
A tracer could peek at a pending signal with `PTRACE_PEEKSIGINFO`, and the filter could show only the reads of some reserved descriptors. But that needs every `dup` followed, misses a signal that comes between
the peek and the read, and does nothing for a static command's handler. The kernel's `signal_generate` tracepoint sees all, and needs root.

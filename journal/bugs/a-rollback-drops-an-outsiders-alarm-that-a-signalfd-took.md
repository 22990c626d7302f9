# A rollback drops an outsider's alarm that a `signalfd` took

- Status: fixed
- Test: `tests/bugs/recovery/signals/a-rollback-drops-an-outsiders-alarm-that-a-signalfd-took`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an outsider that asks for something by `SIGALRM` or another exempt signal, of a program that takes it by a `signalfd` or with no wrapper
- Promise: a rollback drops no signal silently
- Shows: after a lost node the file that was written for the signal is gone, and the job gives 0.
- Cause: alarms, and the signals of children, faults, descriptors and job control, do not count as contacts where their sender is unseen.
- Found by: the author of [the rule](../effects-outside-the-job.md#signals-that-nobody-sees), by reading, and scripted by a fixer (both models)

- Fix: alarms and the signals of profiling, descriptors and terminals' sizes count like any other. Where nobody sees the sender, a loss keeps the job and names `--may-repeat`.

## Options

| Way | Verdict |
|---|---|
| Count an alarm unless the process has set a timer | It misses every program that has both uses |
| Read each signal's sender | Only the taker or its tracer can, and a `signalfd` hides it from a tracer too. A filter cannot tell a descriptor's kind, and to show every `read` would slow every program |
| Count all signals | `bwrap` and other launchers read `SIGCHLD` from a `signalfd`, so a job under one could never roll back |
| **Count all that somebody might ask by** | Chosen. Slurm's users do send `SIGALRM` and `SIGURG` as warnings |

It had been left open since two scripts demanded a rollback with no option: of a rank with a `signalfd` for `SIGALRM`, and after a static command that handled its own alarm. That demand was the bug, since the keeper sees
the same in those jobs as in this one. They now demand it for `SIGCHLD`, and for a rank that handles its own alarm through the C library, whose sender the wrapper does see.

**The price:** an event loop that reads its timer from a `signalfd` needs `--may-repeat @signalfd`, which `run` names at once. A static command with an alarm costs a snapshot.

## What is still exempt

`SIGCHLD`, `SIGPIPE`, `SIGXFSZ`, faults and job control. Take a launcher with a `signalfd` for `SIGCHLD`, and a program with the same that takes an outsider's `SIGCHLD` for an order. Until the signal they make the same calls.
The signal and its `read` pass no filter and no wrapper. What follows is ordinary work. So any rule stops both or neither, unless it traces every `read`, and the first is an ordinary job in a container.

# A rollback drops a signal to a rank that 6ecf0dcb kept

- Status: open
- Test: `tests/bugs/sites/upgrades/a-rollback-drops-a-signal-to-a-rank-that-the-last-release-kept`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a job that 6ecf0dcb kept, an outsider's signal to a rank's pid, and a loss before the next snapshot
- Promise: a rollback drops no signal silently
- Shows: the file that was written for the signal is gone, and the job gives 0, as under that release.
- Cause: the rank still runs that release's library, whose wrapper reports nothing.
- Found by: the author of [the rule](../effects-outside-the-job.md#signals-that-nobody-sees), by reading, and scripted by a fixer (both models)

## Why it is open

These were reasoned, and none was built. The bug ends with the last such job, and a signal to `run` is repeated.

| Way | Verdict |
|---|---|
| Count the rank's handlers as a lasting contact | Python handles `SIGINT` and gfortran `SIGQUIT`, so nearly no kept job could outlive a node with no option |
| Give the rank a new wrapper | Its library is in its image, and the handlers' table is that library's own |
| Trace the rank for life | It sees each sender, but a process has one tracer, and debuggers and the keeper's own holds need that place |

A second reader (a model) agrees that it should stay, and reasoned two more ways. Neither closes it.

| Way | Verdict |
|---|---|
| Count only handlers that no runtime sets, such as `SIGUSR1`'s | A model that writes a restart on that signal would lose its rollbacks on a day when nobody sends it, and a program's own `SIGINT` handler would still be missed |
| Show `rt_sigreturn` for such ranks, and read the sender in the frame | It would catch each handler that returns, but none that jumps or exits. A rank whose keeper has gone would crash in its next handler, and the filter and the keeper would carry code for one old release |

## What any fix must give up

Take two kept jobs whose ranks have a handler for `SIGINT`: Python's own in one, and one that writes a restart in the other. Only the second is signalled. To the daemons both images show the same address, that of the old wrapper,
and the delivery makes no call that a filter sees before the handler has acted. So with no new code in the rank and no tracer, the two are treated alike, and there are three choices.

| Choice | What it gives up |
|---|---|
| The restorer maps a stub that reports a signal and then jumps to the old wrapper | It is exact, so a fix is not impossible. But it is machine code in every such rank, which its old library must then copy, and it serves one release |
| Count every such handler, or have `resume` demand `--may-repeat` | Each kept gfortran or Python job needs an option after the upgrade, or is stopped at its first loss |
| Refuse those images, as was done for protocol 6 | A kept job no longer outlives the upgrade |

A job that runs on under the release that kept it has the same fault, so the upgrade makes nothing worse.

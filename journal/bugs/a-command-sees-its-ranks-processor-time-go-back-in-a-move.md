# A command sees its rank's processor time start again in a move

- Status: open
- Test: `tests/bugs/moves/a-command-sees-its-ranks-processor-time-go-back-in-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a program that measures itself by `ps`, or a relative by `psutil`
- Promise: processor time goes on
- Shows: 210 ticks before the move, and 1 after it.
- Cause: Linux has no call that sets those counters, and [the library edits only a process's own file](processor-time-in-proc-goes-back-in-a-move.md).
- Found by: a fixer (a model), as the rest of that bug

## Why it is open

It is not impossible. Each moved process could leave its missing times where its commands find the rules for files' numbers, and the same edit would then serve `ps`. That was not built.
It would still miss static programs, `schedstat`, and readers outside the job. A stop would catch every `ps` and `pgrep`, which read that file for each process whatever they print.

# A command sees its rank's processor time start again in a move

- Status: fixed
- Test: `tests/bugs/migration/processes/a-command-sees-its-ranks-processor-time-go-back-in-a-move`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: a program that measures itself by `ps`, or a relative by `psutil`
- Promise: processor time goes on
- Shows: 210 ticks before the move, and 1 after it.
- Cause: Linux has no call that sets those counters, and [the library edits only a process's own file](processor-time-in-proc-goes-back-in-a-move.md).
- Found by: a fixer (a model), as the rest of that bug

## The fix

Each moved process appends its missing times and its first start time to the memfd in which its commands find the rules for files' numbers. The library edits a relative's line as it does its own.
A record holds the start time that this kernel shows, so a later process with the same pid is left alone. A stop would have caught every `ps` and `pgrep`, which read that file for each process whatever they print.

Readers with no library, a relative's threads, `schedstat`, and the times of moved children that the relative collects after the move are as the kernel has them.

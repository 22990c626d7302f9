# `sem_open` gives another address after a move

- Status: open
- Test: `tests/bugs/moves/sem-open-gives-another-address-after-a-move`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: a program cannot tell that it has moved.
- Shows: POSIX gives a process one address for a semaphore, however often it opens that. After a move there is a second. No model is known to compare them.
- The tester's cause, not checked: the C library knows an open semaphore by its file's device and inode numbers.
- Repeats: 2 of 2 runs; the control is right.

It shows at 953f10fe too. [2b934b00](../work-set-aside.md) has a fix, and its cause on this page.

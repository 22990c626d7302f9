# `sem_open` gives another address after a move

- Status: fixed
- Test: `tests/bugs/migration/processes/sem-open-gives-another-address-after-a-move`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: a program cannot tell that it has moved.
- Shows: POSIX gives a process one address for a semaphore, however often it opens that. After a move there is a second. No model is known to compare them.
- The tester's cause, not checked: the C library knows an open semaphore by its file's device and inode numbers.
- Repeats: 2 of 2 runs; the control is right.

It shows at 953f10fe too.

## The fix

The cause was that, and the fix is [2b934b00](../work-set-aside.md)'s. The library counts the openings itself, and after a move compares the new mapping's file with those of the open ones. Comparing `stat` of the name was
rejected: a neighbour may replace the semaphore between the two calls.

# Without root, a child that had failed before a move seemed to have succeeded

- Status: fixed
- Test: `tests/bugs/migration/processes/a-moved-ranks-ended-child-has-status-0-without-root`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: no root, and a child that has ended and is not waited for through a move and a second copy
- Shows: `waitpid` gave 0, where an undisturbed run gives 7 or a signal. No release had it.
- Repeats: 4 of 4 runs; the control is right in 1 of 1.
- Found by: the builder (a model)

The status was read from `/proc`, which shows zero to a reader that may not trace the process. The parent now asks `waitid`. See [process-trees.md](../process-trees.md).

# A shared mapping is frozen if its other name is moved during the search

- Status: open
- Test: `tests/bugs/moves/a-shared-mapping-is-frozen-if-its-other-name-is-moved-during-the-search`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A rank maps a file as shared and closes it, and the file's only name is then a link deep in a large tree. Between two refused moves the user brings that into a directory that has been searched. The next move succeeds, and the mapping misses a later write.
- Cause: The walk lists each directory once, and a home rank's goes on over several tries.

## Why it is open

Only a whole pass in which no directory has changed would prove that there is no name. A job that writes output would never have one in a large tree, and so would lose its moves and snapshots after any replacement of a mapped input. Linux lets only root count the links of a file that is merely mapped. A program that keeps the file open is not concerned.

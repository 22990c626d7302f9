# A shared mapping is frozen if its other name is moved during the search

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-shared-mapping-is-frozen-if-its-other-name-is-moved-during-the-search`
- Rank: 3 (model-labelled)
- Group: backing
- Found by: a tester (a model)
- Promise: A resize never changes what a rank finds when it looks.
- Shows: A rank maps a file as shared and closes it, and the file's only name is then a link deep in a large tree. Between two refused moves the user brings that into a directory that has been searched. The next move succeeds, and the mapping misses a later write.
- Cause: The walk lists each directory once, and a home rank's goes on over several tries.
- Fix: A directory that has changed since the pass began makes another pass, in which it comes first. See [the design](../the-name-of-a-mapped-file.md#a-name-that-moves).

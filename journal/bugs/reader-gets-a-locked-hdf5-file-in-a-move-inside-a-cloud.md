# A process at home gets a cloud rank's HDF5 lock as the rank moves inside its cloud

- Status: fixed
- Test: `tests/bugs/migration/open-files/reader-gets-a-locked-hdf5-file-in-a-move-inside-a-cloud`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (`flock -s out.h5 COMMAND` at home while the writer moves between two cloud nodes)
- Found by: the fixer of [its sibling](reader-gets-a-locked-hdf5-file-half-written-in-a-move.md) (a model)

The lock and its queue are in the console's kernel, where neither agent looks. The stopped rank now asks the console how many wait, and a waiter refuses the move by name.

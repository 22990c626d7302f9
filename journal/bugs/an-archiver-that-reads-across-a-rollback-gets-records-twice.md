# An archiver that reads a finished table across a rollback gets some records twice

- Status: fixed
- Test: `tests/bugs/recovery/undo/an-archiver-that-reads-across-a-rollback-gets-records-twice`
- Rank: 2 (model-labelled)
- Group: in-place
- Found by: a tester (a model)
- Promise: Finished output may be moved, compressed or packed at any time, and the archive stays whole.
- Shows: `gzip -c january.csv` feeds a slow pipe while a node is lost. The replay's table is longer, since it has a column of wall times. The archive ends with 1,705 of 100,000 rows twice, and the job has status 0. `run` and `gzip` both warn, but not of that.
- Cause: since d11ff308, crates/state/undo/src/followers.rs takes each reader of a replaced text file for `tail -f`, and appends the copy's bytes beyond the old end (read). The reader must last until the older snapshots have gone.
- Repeats: 3 of 3 at 1a802116. The control is right, and so is a build from before d11ff308.
- Fix: that change is undone. Nothing tells a follower from an archiver, since either may stand at the file's end.

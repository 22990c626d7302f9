# A rollback that copies many files freezes an older file that another rank has just written

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-rollback-that-copies-many-files-freezes-an-older-file-that-another-rank-has-just-written`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job that loses a node ends with the results of an undisturbed run, and a change to a file is seen after any later message.
- Shows: two ranks hold an earlier run's small files open for reading and writing, and one updates them in turn during a snapshot. The user has them open when a node is lost. The other rank then reads old bytes from 1 to 19 of the files, with status 0 and no word.
- Cause: since 8283b9c5, `choose` in crates/library/checkpoint/src/descriptors/saved.rs compares an older file with its spare under a star. A file whose first write fell between the two ranks' stops differs, so the rank gets the spare (read). [That fix's page](a-rollback-that-copies-many-files-gives-a-rank-the-users-new-namelist.md) names the case as left.
- Repeats: it is a race, so one right run clears nothing. At 3d6976fb it showed in 2 of 10 runs at this script's pace, and in 1 of 17 in other forms, there with the writer in a cloud. Three controls were right, and so were seven runs of a build from before 8283b9c5, which is too few to prove that.
- Fix: [the list has room for about 7,000 files](a-rank-gets-the-users-replacement-of-a-new-file-if-many-go-to-copies.md), and a listed file's copy is taken with no comparison. All of 18 runs were right. The race remains under a star, beyond that number.

# A replay silently skips a listed file that an archiver has replaced by a link

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-skips-a-listed-file-that-an-archiver-has-replaced-by-a-link`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Kind: wrong answer
- Trigger: ordinary fault
- Promise: A rollback runs only if every answer that the job has had from the file system since the snapshot is still the answer.
- Shows: a rank counts 3 regular files with `scandir`. Another process moves one and leaves a link, and the node is lost. The replay counts 2, with status 0 and no word. `find -type f` does the same, at home too. A directory's link count, and a `rename` that failed because its target was not empty, also change unnoticed
- Cause: a `Listing` in crates/state/access/src/read_set.rs holds only names, though `getdents` gives each entry's kind too. `Answer::Directory` has no link count, and `before_rename` in crates/state/undo/src/writer.rs notes nothing inside its target, as `Call::Remove` does
- Fix: a `Listing` has each entry's kind, and another kind is a changed input. The kind is a suffix of the stored name, so an older release's listings are read as before.
- Cost: two bytes for each listed name, and a `stat` for each on a disk that gives no kinds.
- Left: a directory's link count, which any `stat` of the job's directory would make an input, so that the user's `mkdir plots` would stop a rollback. The failed `rename` was not tried.

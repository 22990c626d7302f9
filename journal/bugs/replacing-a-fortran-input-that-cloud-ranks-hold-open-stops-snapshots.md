# `sed -i` on an input that several cloud ranks hold open for writing too stops all snapshots

- Status: open
- Test: `tests/bugs/kept/replacing-a-fortran-input-that-cloud-ranks-hold-open-stops-snapshots`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a fixer (a model)
- Promise: A snapshot holds the ranks' open inputs, so the user may replace a namelist.
- Shows: Every later snapshot is refused until the ranks close the file. The job runs on.
- Cause: Any of the ranks could still write the deleted file, and its copies would then part silently. [Ranks that only read it](replacing-an-input-that-cloud-ranks-hold-open-stops-snapshots.md) do get snapshots.
- Not tried: copies that refuse writes, as a rollback gives for a replaced input. Home would have to know that no handle has written, and that no rank has removed the name.

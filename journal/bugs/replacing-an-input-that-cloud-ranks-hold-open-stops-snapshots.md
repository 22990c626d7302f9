# `sed -i` on an input that several cloud ranks hold open stops all snapshots

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/replacing-an-input-that-cloud-ranks-hold-open-stops-snapshots`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a fixer (a model)
- Promise: A snapshot holds the ranks' open inputs, so the user may replace a namelist.
- Shows: Every later snapshot is refused, since the rank has a deleted file "which another process has open".
- Cause: Home counted all of the file's handles as ties, though a file that nobody writes cannot split.
- Fix: Handles do not count if none of them was opened for writing, and the file has at most 16 MiB. Each rank then carries a copy.
- Left: A larger file, or one that is open for writing too, as Fortran's are without `action='read'`, still refuses snapshots. The job runs on with its last one. Copies that could be written would part silently.

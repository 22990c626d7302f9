# `sed -i` on an input that several cloud ranks hold open for writing too stops all snapshots

- Status: open
- Test: `tests/bugs/recovery/snapshots/replacing-a-fortran-input-that-cloud-ranks-hold-open-stops-snapshots`
- Rank: 2 (model-labelled)
- Group: survey
- Found by: a fixer (a model)
- Promise: A snapshot holds the ranks' open inputs, so the user may replace a namelist.
- Shows: Every later snapshot is refused until the ranks close the file. The job runs on.
- Cause: Any of the ranks could still write the deleted file, and its copies would then part silently. [Ranks that only read it](replacing-an-input-that-cloud-ranks-hold-open-stops-snapshots.md) do get snapshots.

## Why it is open

Copies that refuse writes were built, as a rollback gives for a replaced input. A cloud rank made one for a snapshot if the file was small, older than the rank, not mapped or locked, and its name led to another file. The script then passed.

It was taken out again. With two of four ranks at home the snapshot was still refused, by those, and that is a burst's usual shape. Worse, by reading: a home rank on NFS cannot tell that others have the file open, so its copy would take
writes that the cloud's copies never show. Today the cloud ranks' refusal prevents that. Making every replaced input's copy refuse writes would fail programs that are now right. The console would have to tell all ranks which files are shared.

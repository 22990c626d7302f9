# A job that comes back from an archive freezes a cloud rank's view of a small file

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-job-that-comes-back-from-an-archive-freezes-a-cloud-ranks-view-of-a-small-file`
- Rank: 2 (model-labelled)
- Group: restored-readers
- Found by: a tester (a model)
- Promise: A resumed job ends with the results of an undisturbed run, and a change to a file is seen after any later message (the old manual's `files.md`). [A job's directory may come back from an archive](a-suspended-job-that-is-restored-from-a-backup-can-never-resume.md).
- Shows: a cloud rank has a file of up to 1 MiB open for reading. The job is suspended, its directory is packed with `tar` and unpacked in the same place, and it is resumed. The rank then has a file with no name, and misses all that another rank appends, with status 0 and no word. It misses what the user appends to a feed too. A home rank sees both.
- Cause: `hand_on` in crates/state/undo/src/open_files.rs notes only the listed open files as replaced by copies, and `Journal::note_open` leaves those with `OpenFor::ReadingWithSpare` out of that list. A served file is unique, so `choose` in crates/library/checkpoint/src/descriptors/saved.rs takes the equal copy for an editor's replacement, and gives the rank its spare (read). A file that any rank has open for writing is listed, and is not affected.
- Repeats: 3 of 3 at ed0d58b5, and the control is right in 2 of 2. It also shows at 953f10fe.

## The fix

The files that have spares are noted with the other open ones. After an archive their copies [need `--feed`](a-restored-job-reads-on-in-a-cut-or-different-input.md) as those do, and the rank then goes on in the copy.
Without an archive the user may still remove or replace them. The script now follows the refusal's advice, and asks for both days.

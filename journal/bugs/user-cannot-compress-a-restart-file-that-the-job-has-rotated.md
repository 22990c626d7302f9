# The user's gzip refuses a restart file that the job has rotated since a snapshot

- Status: open
- Test: `tests/bugs/recovery/undo/user-cannot-compress-a-restart-file-that-the-job-has-rotated`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: A job grows and shrinks with no change to how it is used. The old manual's `undo.md` admits that other processes see the journal's links, but a documented difference is not a fix.
- The tester's cause: the journal keeps a renamed file by a hard link (crates/state/undo), until no snapshot needs it. For home's copy that can be an hour. The link is hidden from ranks alone.
- The tester's idea for a fix: a rename loses no data, so record the two names, and make the link only if the file is later removed or replaced.
- Shows: during a burst a rank runs `mv restart restart.1` and writes a new restart. The user's `gzip restart.1` says "has 1 other link -- file ignored", and compresses nothing. No fault is needed.
- Repeats: 3 of 3 runs at f683c38; the control is right. The release 4d4e689 has it too.

## Still open

A file outlasts another process's removal only through a second link, a copy or an open descriptor. `gzip -f` compresses it, and the journal keeps the old bytes.

| Option | Outcome |
|---|---|
| No link for a rename | Built and undone. The script passed. But a job that rotates its restart file, whose user moves that to an archive, then ended at a lost node with "another process has taken the file". With the link it survives |
| A copy | Built and undone, as below. Each rename would wait for it and need its room, and a quota is not foreseen, so the next restart file could be cut short with no fault. Copying only small files would leave the bug for real ones |
| A descriptor in the console | Not built. It keeps nothing against another NFS client, and goes with the console |

The console now holds [descriptors of changed files](../archived-output.md). They do not replace this link, for the reasons in the last row.

The first option was built again once rollbacks could read archived files back. With no link, both `gzip` and a move into `archive/` refused the rollback, and the seeded outsider failed at its second seed, by `cp` and `rm`.
Reading back cannot make up for it: an unpacked file is proved by the checksums of the job's writes, and a file that was only renamed has none. The change was undone.

The copy was then built too: a rename kept a synced copy in the journal, and no link. The script passed, and so did two about rotated logs. It was undone for these results, from one run each.

| | With the link | With a copy |
|---|---|---|
| Renaming 256 MiB on ext4 | 7 ms | 388 ms |
| The file's inode number after a rollback | The old one | Another |
| The rollback in `undone-copy-of-a-rotated-file-is-dropped` | Runs | Refused, as the file "was changed where no recorded call of the job's wrote" |

# A copy of finished output that is made during a replay is short

- Status: open
- Test: `tests/bugs/recovery/undo/a-copy-that-is-made-during-a-replay-is-short`
- Rank: 2 (model-labelled)
- Group: copied-in-a-replay
- Found by: a tester (a model)
- Shows: `tar` packs a file that the rank had finished before a rollback, and gets 10 of its 31 days. It and the job give 0. The file itself ends whole.
- Cause: A replay writes finished files again under their own names. A removal is seen, and stops the job. A read is not.

## Why it is open

| Way | What is wrong with it |
|---|---|
| Watch the files with `inotify` or a lease | Archivers run on other clients of the file server, which neither sees. Nor do they tell `tar` from `tail`, and a user who looks at a log after a loss would stop the job |
| Go by the time of access | [Built, and taken out](#a-stop-by-the-time-of-access) |
| Take the right to read from a file until it is whole | The job has the archiver's user, and would fail to open its own netCDF file again. Root reads it anyway |
| Stop at each rollback that undoes output, unless an option says that nobody copies it | That is every loss of every model |
| Replay under hidden names, and swap at the end | Every path of every rank and command would have to be translated, on NFS too. Undoing is frozen |

## A stop by the time of access

A file server keeps that time for all its clients, so it is the one trace that a far reader leaves. The watch over a replay was made to stop the job if a file that the replay had made, and not yet finished, had been read.
At first that stopped every replay, since Causeway's own checksums read the file. They were given `O_NOATIME`. Each case then ran twice, on ext4 with `relatime`.

| While the replay has written 10 of 31 days | Status | Days in the archive |
|---|---|---|
| Nobody reads the file | 0 | |
| `tar` | 75 | 10 |
| `tar`, where no time of access is kept (`chattr +A`) | **0** | **10** |
| `tar --atime-preserve=system` | **0** | **10** |
| The user looks at it with `tail -1` | **75** | |
| The job has read it back itself | **75** | |

So it misses the bug where a disk is mounted with `noatime`, and stops ordinary days elsewhere. Where it works, the archive is still short and `tar` has still given 0.

No stop can do better. A harmless look and an archiver make the same `open` and `read`, on a machine where nothing of Causeway's runs, and a server need keep no trace of them. Only hidden names would end it, by never showing
half a file. That is possible, but it is a second naming of all output, in the part whose inferences have made most of the silent bugs.

## What users can do

The manual no longer says that output may be packed at any time, and [`run` says when it may not](run-does-not-say-when-a-replay-has-caught-up.md). An archiver that goes by lines in a pipe of their own is safe, since those
come only once a safe snapshot covers them, unless the rollback goes to home's older copy.

# A copy of finished output that is made during a replay is short

- Status: open
- Test: `tests/bugs/rollback/a-copy-that-is-made-during-a-replay-is-short`
- Rank: 2 (model-labelled)
- Group: copied-in-a-replay
- Found by: a tester (a model)
- Shows: `tar` packs a file that the rank had finished before a rollback, and gets 10 of its 31 days. It and the job give 0. The file itself ends whole.
- Cause: A replay writes finished files again under their own names. A removal is seen, and stops the job. A read is not.

## Why it is open

| Way | What is wrong with it |
|---|---|
| Watch the files with `inotify` or a lease | Archivers run on other clients of the file server, which neither sees. Nor do they tell `tar` from `tail`, and a user who looks at a log after a loss would stop the job |
| Go by the time of access | File servers are mounted with `noatime`, and a backup sets it back |
| Replay under hidden names, and swap at the end | Every path of every rank and command would have to be translated, on NFS too. Undoing is frozen |

The manual no longer says that output may be packed at any time, and [`run` says when it may not](run-does-not-say-when-a-replay-has-caught-up.md). An archiver that goes by lines in a pipe of their own is safe, since those
come only once a safe snapshot covers them, unless the rollback goes to home's older copy.

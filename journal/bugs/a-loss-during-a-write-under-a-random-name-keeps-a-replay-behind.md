# A loss during a write under a random name keeps a replay behind

- Status: open
- Test: `tests/bugs/rollback/a-loss-during-a-write-under-a-random-name-keeps-a-replay-behind`
- Found by: a tester (a model)
- Shows: a node is lost while a file has a name that the replay never uses, as with `mkstemp`, or a restart that is written by the clock. The replay never counts as caught up. So a later `STOP` file keeps the job, or fails it with its data right, and the message names `--feed`.
- An idea for a fix: know which rank made each name, and excuse it once that rank has made more names and calls than before.

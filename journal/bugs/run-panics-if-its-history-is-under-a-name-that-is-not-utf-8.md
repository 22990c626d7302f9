# `run --history` panics in a directory whose name is not UTF-8

- Status: fixed
- Test: `tests/bugs/operations/jobs/run-panics-if-its-history-is-under-a-name-that-is-not-utf-8`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a tester (a model)
- Promise: a command that cannot go on exits with 1 and its cause (the old manual's `commands.md`).
- Shows: in a directory with a name in Latin-1, `run` works, and `run --history history` panics and exits with 101.
- Cause: (read) `RankSettings::history` is a `PathBuf`, which serde refuses unless it is UTF-8, and `codec::encode` expects no error.
- Repeats: 3 of 3 at 94d73697; the control is right.
- Fix: the path is stored as bytes, which postcard writes just as it wrote the text.

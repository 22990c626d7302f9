# A replay sees a directory's new time too soon

- Status: open
- Test: `tests/bugs/recovery/undo/a-replay-sees-a-directorys-new-time-too-soon`
- Rank: 2 (model-labelled)
- Group: directory-times
- Found by: a tester (a model)
- Shows: A rank polls its inbox by that directory's time. The replay finds an arrival in a step that came before it, with status 0.
- Cause: `Answer::Directory` leaves the times out.

## Why no refusal can catch it

These four were traced with `strace`, on a directory that exists. Each makes the very same call, `newfstatat(AT_FDCWD, "out", ..., 0)`.

| Caller | Uses the time |
|---|---|
| `os.stat("out").st_mtime` | Yes |
| `os.path.isdir("out")` | No |
| `os.makedirs("out", exist_ok=True)` | No |
| `mkdir -p out` | No |

So a refusal for the first is one for a model that makes sure of its output directory while an archiver takes files from it. That is the ordinary day, which must need no option. From a cloud, every path through the
directory asks the same.

The other way is to give the replay the old time until it has caught up. The keeper would have to answer `stat` itself, for static programs too, and a Python process would meanwhile miss a module that the job has
written. A program that lists its inbox, or looks for a name there, is covered.

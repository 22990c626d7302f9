# A job that has read from a pipe or terminal cannot be resumed once its `run` is lost

- Status: fixed
- Test: `tests/bugs/recovery/kept/a-job-that-read-from-an-open-pipe-is-lost-with-its-run`
- Rank: 1 (model-labelled)
- Group: stdin
- Found by: a fixer (a model)
- Promise: A job that cannot go on keeps its safe snapshot, unless cancelled or a rank failed; `run` and `status` say how to resume.
- Shows: A job reads a line from a pipe that stays open, and its `run` is killed. Its snapshot is whole, and every `resume` is refused.
- Cause: The bytes since the snapshot were only in the console, and the user had no way to give them again.
- Fix: The handover holds the length and hash of what has been read. The job is gathered like any other. `resume --same-input` takes the input from its first byte, checks that part, and goes on from the snapshot's place in it. Without the option `resume` refuses, and names it.

| Option | Verdict |
|---|---|
| Store each piece before the rank gets it | It costs a sync for each, and cannot be enough. What the pipe still holds goes with its last reader, and the writer cannot know how much that was |
| Go on with the input of `resume`, as after `suspend` | Those bytes would be missing with no error |
| Compare hashes with no option | A `resume` at a terminal would wait, and one with new input would swallow it |

Bytes that came after the last handover are not compared. No snapshot has seen them, and the replay reads them anew.

# A file in home's /run looks absent in a cloud, and the job succeeds

- Status: open
- Test: `tests/bugs/files/a-file-in-run-looks-absent-in-a-cloud`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (an input under `/run`, as in `/run/media` or `$XDG_RUNTIME_DIR`)
- Promise: a path that exists at home and is not served never looks merely absent
- Shows: the rank found no restart file, started cold, and the job exited with 0.
- Cause: `/run` is the node's own, with no check, as `/dev`, `/proc`, `/sys` and the files in `/etc` that describe a machine are.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

The node's name services need their sockets in `/run`, which the view cannot pass on. The keeper could ask home about each name that is absent there, as it does for temporary files, with a list of those that libraries probe. A wrong list fails ordinary jobs, and there was no time to try one on several distributions.

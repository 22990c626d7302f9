# A file in home's /run looks absent in a cloud, and the job succeeds

- Status: fixed
- Test: `tests/bugs/files/served/a-file-in-run-looks-absent-in-a-cloud`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (an input under `/run`, as in `/run/media` or `$XDG_RUNTIME_DIR`)
- Promise: a path that exists at home and is not served never looks merely absent
- Shows: the rank found no restart file, started cold, and the job exited with 0.
- Cause: `/run` is the node's own, with no check, as `/dev`, `/proc`, `/sys` and the files in `/etc` that describe a machine are.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

- Fix: The view covers `/run`. The directories that the node has there are mounted on top, sockets and all, but for `lock`, `media` and `user`. A list names the daemons that libraries probe, so that home's are not asked for. Home decides the rest, as for any path. Its sockets there are absent, and a write fails with `EROFS` and fails no job, as before.
- Cost: A socket directly in a node's `/run`, or in a directory that a daemon makes or makes anew after the job has come to the node, is out of a rank's reach.
- Not kept: Links into a hidden mount of the node's `/run`, since the paths of name services' sockets would change. Having the keeper ask about absent names, since a directory such as `$XDG_RUNTIME_DIR` must be found without failing the job.
- Left: A directory of another name that the node has too is taken for a daemon's. One distribution was tried.

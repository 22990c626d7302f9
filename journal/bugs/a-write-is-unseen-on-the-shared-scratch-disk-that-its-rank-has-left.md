# A file that a moved rank writes in a scratch directory that home's nodes share is absent for the ranks there

- Status: open
- Test: `tests/bugs/moves/a-write-is-unseen-on-the-shared-scratch-disk-that-its-rank-has-left`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use, on a site whose `TMPDIR` is on a shared disk, by ranks that pass files through it
- Promise: whoever gets a message sees every change that came before it, or the job stops with the cause
- Shows: rank 1 moved to a cloud and wrote a file. After a barrier rank 0, from another home node, did not find it, and the job exited with 0.
- Cause: ranks check temporary names only with those that began on the same node (read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Ranks should count as neighbours if their first nodes share the directory, which the move already finds out. Each use of a name would then ask all such nodes, which on 512 nodes needs one place that keeps the names. That was not tried. Naming the directory with `--files` serves it instead.

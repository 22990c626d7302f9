# A cloud rank goes on reading a system file that has been updated at home

- Status: open
- Test: `tests/bugs/files/a-changed-system-file-stays-old-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (packages are upgraded under a running job)
- Promise: any change reaches every rank within a second
- Shows: 3 s after a table in `/usr/share` was rewritten the rank read the old one, and the job exited with 0.
- Cause: the view keeps the system's files as it first saw them (`is_fixed`, read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Asking again each second would make every command wait for home, and for the end of a cut. Home should watch what it has shown of those directories, and tell the nodes. That was not tried.

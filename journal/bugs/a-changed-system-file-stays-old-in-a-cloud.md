# A cloud rank goes on reading a system file that has been updated at home

- Status: fixed
- Test: `tests/bugs/files/served/a-changed-system-file-stays-old-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (packages are upgraded under a running job)
- Promise: any change reaches every rank within a second
- Shows: 3 s after a table in `/usr/share` was rewritten the rank read the old one, and the job exited with 0.
- Cause: the view keeps the system's files as it first saw them (`is_fixed`, read).
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

- Fix: Home looks every 0.4 s at the system's paths that it has shown, and sends the changed ones to every mount, again after a new connection. A node asks anew for those alone, and does not keep an answer that was on its way. Its kernel keeps the system's names for 0.3 s, and not for good.
- Cost: A `stat` at home for each such path in each look, and more lookups between a node's kernel and its mount. None waits for home.
- Not kept: Asking again each second, which would make every command wait for home, and for the end of a cut.
- Left: A descriptor that is already open keeps the old contents, as it does at home when a package replaces the file.

# In a cloud, every file seems to belong to the rank's user

- Status: open
- Test: `tests/bugs/trust/a-colleagues-file-has-another-owner-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a program that goes by owners, as `find -user` or `tar` does)
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: a colleague's input and `/usr/bin/env` both had the user's number after a move. After a move at home both were right.
- Cause: an ordinary user can map only one user into the mount's namespace.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

The keeper already puts home's group into each `stat` on a mount, and could do the same for the owner, once the protocol carries that. Rights are not affected, since home decides those. That was not tried.

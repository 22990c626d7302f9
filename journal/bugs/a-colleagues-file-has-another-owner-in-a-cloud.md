# In a cloud, every file seems to belong to the rank's user

- Status: fixed
- Test: `tests/bugs/security/users/a-colleagues-file-has-another-owner-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (a program that goes by owners, as `find -user` or `tar` does)
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: a colleague's input and `/usr/bin/env` both had the user's number after a move. After a move at home both were right.
- Cause: an ordinary user can map only one user into the mount's namespace.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

- Fix: Home's description of a file has its owner, and the keeper puts that into `stat` with the group. The kernel still takes every file for the rank's, so rights are home's to decide, as before.
- Cost: A `stat` of a colleague's file in the user's primary group now goes through the keeper.
- Left: Root's job is shown no owners, since root's `cp -p` and `tar` fail where they cannot give a copy its owner. So it is for the node's own files, for links outside the job's directories, and for the directories on the way to a mount.

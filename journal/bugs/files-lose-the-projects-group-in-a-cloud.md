# In a cloud, a file that a command replaces loses the project's group, and `chgrp` fails

- Status: fixed
- Test: `tests/bugs/security/users/files-lose-the-projects-group-in-a-cloud`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use, in a directory without the set-group-id bit
- Shows: `sed -i` and `gzip` give the user's private group, with no word, and `chgrp` gives `EINVAL`.
- Cause: the mount shows every file as the rank's own, since the kernel refuses to change a file whose ids the namespace lacks. Its keeper is in that namespace too.
- To try: put the group into `Stat`, and let the keeper read and set it by an attribute, as it does [access lists](../calls-the-kernel-settles.md). Every `stat` on a mount must then go to the keeper.
- Found by: the plain-accounts tester (a model), as part of [the same bug at home](files-lose-the-projects-group-after-a-rollback-or-move.md)

## The fix

- Cause: as read.
- Fix: home sends each file's group, and the keeper shows it in `stat` and has home make a `chown`. A file that the node makes without waiting has the group of a set-group-id directory at once. [The decisions](../calls-the-kernel-settles.md#groups).
- Cost: a `stat` of a file of another group walks its path four times on the node. The C library's own `fstat`, and `flock`, pass the keeper.
- The script also checks `cp -p`, a new file, and `chgrp` to the user's own group and to a stranger's.
- Limit: a copy that goes by way of the node's `/tmp` comes back with the primary group, since that disk can hold no other.

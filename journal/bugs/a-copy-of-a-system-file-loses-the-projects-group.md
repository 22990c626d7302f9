# In a cloud, `cp -p` of one of the system's files loses the project's group

- Status: fixed
- Test: `tests/bugs/security/users/a-copy-of-a-system-file-loses-the-projects-group`
- Rank: 2 (model-labelled)
- Found by: a tester (a model), as one half of [a-copy-from-scratch-or-the-system-loses-the-projects-group](a-copy-from-scratch-or-the-system-loses-the-projects-group.md)
- Shows: `cp -p /usr/bin/env tool`, in a project's set-group-id directory, gives a file of the project's at home, and one of the user's own group from a cloud. It is a regression of 70cf6dac.

## The fix

The view dropped the group that home had told it (`stat_of`), so `cp` asked for the rank's own, which home granted.
The view's files and directories show home's group as those of the job's directories do, by their block size and the keeper. `cp` then asks for root's group, and home refuses as it would there.
A copy into the node's `/tmp` gets `EINVAL` for that `chown`, which `cp` passes over like `EPERM`.

Each `stat` of such a file goes to the keeper as well. Python's start with four imports took 0.46 to 0.49 s in a cloud, and 0.52 to 0.58 s before: the cost is below the noise of a loaded machine.
MITgcm's burst with two lost nodes gave the same files as stock MPICH.

Symbolic links, the directories on the way to a mount, and the node's own files (`/etc/hosts`) still show the rank's group. Home sends no group for the first two, and the node's numbers mean nothing at home.

# A file that comes from a cloud node's scratch space or from the system loses the project's group

- Status: open
- Test: `tests/bugs/trust/a-copy-from-scratch-or-the-system-loses-the-projects-group`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job's files are those of a run at home, wherever its ranks were.
- The tester's cause: Temporary files and the view's files always show the rank's own group. `cp -p` and `mv` give that to their copy, and since 70cf6dac `Group::Own` changes a file of another group to the user's primary one (`alter` in crates/state/files/src/home/calls.rs). At home the temporary file has the project's group, and the `chown` to root's fails.
- The tester's idea for a fix: Show the view's files as another user's, or at least in another group. For temporary files, have the keeper remember a `chown` to a group that the namespace lacks, in an extended attribute.
In a project's set-group-id directory a rank runs `cp -p restart /tmp; gzip /tmp/restart; mv /tmp/restart.gz .` and `cp -p /usr/bin/env tool`.
At home both results are the project's. From a cloud both get the user's own group, so colleagues cannot read the restart file, of mode 660. The job exits with 0.
docs/files.md says that temporary files can have no other group, but not that this spreads to home.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** on the build before (f683c38) and the last release both keep the group that they inherit. The script needs `site.sh`.

## Still open

The fix that caused it stays, since the bug before was worse: `sed -i` and `gzip` lost the group of any file outside a set-group-id directory.

Ignoring a `chown` that names the rank's own user and group would mend both cases here. It was not taken, because it is a guess: `cp -p` of a file that really has the primary group makes the same call, and its copy would then be open to the project.

The system's files [are mended](a-copy-of-a-system-file-loses-the-projects-group.md), and the script is wrong only for `restart.gz`. Temporary files must remember a group. That was not tried; by reading, it takes:

- A place for it. `cp -a` and `mv` would copy an extended attribute to home, so it belongs in the keeper, and in what a move or a snapshot carries.
- A way to send `stat` to the keeper. A local file has no block size to mark, and a permit's table of inodes is consulted for paths, not descriptors.
- The user's groups at home, since a `chown` to any other must fail.

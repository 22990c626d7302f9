# A file that comes from a cloud node's scratch space or from the system loses the project's group

- Status: fixed
- Test: `tests/bugs/security/users/a-copy-from-scratch-or-the-system-loses-the-projects-group`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A job's files are those of a run at home, wherever its ranks were.
- The tester's cause: Temporary files and the view's files always show the rank's own group. `cp -p` and `mv` give that to their copy, and since 70cf6dac `Group::Own` changes a file of another group to the user's primary one (`alter` in crates/state/files/src/home/calls.rs). At home the temporary file has the project's group, and the `chown` to root's fails.
- The tester's idea for a fix: Show the view's files as another user's, or at least in another group. For temporary files, have the keeper remember a `chown` to a group that the namespace lacks, in an extended attribute.
In a project's set-group-id directory a rank runs `cp -p restart /tmp; gzip /tmp/restart; mv /tmp/restart.gz .` and `cp -p /usr/bin/env tool`.
At home both results are the project's. From a cloud both get the user's own group, so colleagues cannot read the restart file, of mode 660. The job exits with 0.
The old manual's `files.md` says that temporary files can have no other group, but not that this spreads to home.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** on the build before (f683c38) and the last release both keep the group that they inherit. The script needs `site.sh`.

## The fix

- Cause: The tester's. A rank's user namespace has one group, so the first `cp -p` could not give the project's to the temporary file. The system's files [were mended apart](a-copy-of-a-system-file-loses-the-projects-group.md).
- Fix: The keeper takes such a `chown` of one of the node's own files, remembers the group by the file's numbers and time of birth, and shows it in `stat`. It asks home whether the user is in that group, and gives `EPERM` if not.
- Cost: A round trip for each group that a rank so names, and 20 ms once. From then on each of its `stat` calls wakes its keeper. So does an `fstat` of any rank with mounts whose keeper must see its every `stat` by path.
- Not kept: Ignoring a `chown` that names the rank's own group. `cp -p` of a file that really has it makes the same call, and its copy would be open to the project. An extended attribute, which `cp -a` and `mv` would copy home.
- Left: Only that keeper knows, and [those of the rank after a move](a-temporary-files-group-is-lost-in-a-move.md). A file system without times of birth refuses the `chown` as before.

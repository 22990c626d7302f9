# `cp -a results/ kept` in a cloud takes the copy out of the project's group

- Status: fixed
- Test: `tests/bugs/security/users/copying-a-directory-named-with-a-slash-takes-it-out-of-the-projects-group`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: Files have home's group numbers in a cloud, and a job's files are those of a run at home.
- The tester's cause: `StatCall::of` (crates/library/watch/src/status.rs) leaves a path that ends in a slash to the kernel, which shows the rank's own group and the marking block size. Since 70cf6dac a `chown` to that group takes effect at home.
- The tester's idea for a fix: Answer such a call too: follow the last link, and give `ENOTDIR` unless it is a directory.
In a cloud `stat -c %g results` gives the project's group, and `results/` or `./` the user's own. So do Python's `os.stat` and `chgrp --reference`.
In a project's set-group-id directory, `cp -a results/ kept` then moves `kept` to the user's own group, with mode 2770, and every later file in it follows. Colleagues are shut out, and the job exits with 0.
It showed in 3 of 3 runs, and the control is right. **It is a regression:** on the build before (f683c38) and the last release the copy keeps the group that it inherits. The script needs `site.sh`.

## The fix

The cause was as read. The keeper answers a `stat` whose path ends in a slash like any other, with the slash kept and the last link followed. If that fails, the kernel gives the error. It costs nothing.

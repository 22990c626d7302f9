# The user's dot files are served, to read and write, if the job reaches the home directory through another mount

- Status: fixed
- Test: `tests/bugs/security/clouds/dot-files-are-served-under-a-second-name-of-home`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case ($HOME is a bind mount, as an automounter or a container makes, and the job runs in it under its other name)
- Promise: S9
- Shows: expected: ~/.ssh is hidden and ~/.bashrc cannot be made, as when $HOME is a symbolic link. Got: a cloud rank reads ~/.ssh/id and writes ~/.bashrc, with status 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/files/src/home/tree.rs:28 knows the home directory by its canonical path alone (cli/src/run/mod.rs:172), and a bind mount has two (read).
- The tester's idea for a fix: know it by device and inode, as `Tree::root_like` does for the job's directories for this very reason. The cluster file and the start and stop commands are also known by path alone.
- Found by: the guards tester (a model)

## The fix

The cause was as read. `home/mounts.rs` finds every name that the mount table gives the home directory and the secrets, and confirms each by device and inode. Comparing only the job's directories with the home directory would miss one that lies below them. A mount that appears after the job has begun is not seen.

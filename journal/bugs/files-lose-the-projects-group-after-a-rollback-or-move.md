# After a rollback or move, a rank cannot give a file to the project's group, and results silently lose it, at home too

- Status: fixed
- Test: `tests/bugs/security/users/files-lose-the-projects-group-after-a-rollback-or-move`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: an ordinary fault, or plain use (a user other than root whose project is a supplementary group; a directory that is not set-group-id)
- Promise: R1 (the files of an undisturbed run), V2. X17 allows only that other users' files look like `nobody`'s
- Shows: rank 0 never leaves home. After another rank's node is lost, it runs `sed -i` and `gzip` on two of the user's own files of the project's group, and `chgrp` on a third. Expected: all three have that group. Got: all have the user's private group, so with mode 640 the project cannot read them; `chgrp` gives EINVAL, the others say nothing, and the status is 0. It is the same in a cloud and after coming home, where `cp -a` also drops the set-group-id bit of directories (seen once each).
- Repeats: 3 of 3 runs; the control (no loss) is right in 3 of 3
- The tester's cause: crates/library/checkpoint/restorer/namespaces.rs:108 maps only the primary group, and a rollback rebuilds every rank in such a namespace. The other groups then read as 65534, and `chown` to them is invalid. For clouds, crates/state/files/src/remote/namespace.rs:43 and replies.rs:50 do the same (read).
- The tester's idea for a fix: have the keeper or console, which are outside the namespace, do `chown` for the rank, and show it the real groups. If that is not to be, say in moving.md and recovery.md that groups are lost, and have `run` warn a user who has several.
- Found by: the plain tester (a model)

## The fix

The cause was as read. An ordinary user can map only one group into a namespace, and `newgidmap` needs entries in /etc/subgid that sites do not have. So the keeper, which is outside, answers
a `stat` of a file that belongs to one of the user's other groups, and makes a `chown` to one. The library sends a `stat` to the keeper when it sees the group 65534, which costs such calls 12 µs in a rebuilt rank.

Guessing the group at `chown`, from the last `stat`, would have needed no answer to `stat`, and would be wrong for `cp -a`.

This does not reach a rank whose files are mounted. That half is [a bug of its own](files-lose-the-projects-group-in-a-cloud.md).

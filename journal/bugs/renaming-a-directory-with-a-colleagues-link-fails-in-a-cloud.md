# In a cloud, the user's own directory cannot be renamed if it holds a colleague's link or private folder, and `run` exits with 0

- Status: fixed
- Test: `tests/bugs/security/users/renaming-a-directory-with-a-colleagues-link-fails-in-a-cloud`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a user other than root, in a directory that a project shares)
- Promise: F15, V1; the old manual's `files.md` (directories are served "as the user who ran it")
- Shows: a rank renames two directories. In one a colleague has made a symbolic link, and in the other a folder of mode 700. Expected: both renames work, as at home, or `run` names the path and fails. Got: EPERM and EACCES, the old names stay, and `run` says nothing and exits with 0. A colleague's link cannot itself be renamed either (seen once).
- Repeats: 3 of 3 runs; the control (the rank at home) is right in 3 of 3
- The tester's cause: before a rename, crates/state/files/src/home/links.rs:173 lists the whole tree (:182) and sets the time of each link (:209). Only a link's owner may do that, and the error goes to the rank as the rename's own (read).
- The tester's idea for a fix: pass over what the console cannot enter, and remember links that it cannot mark in some other way; or else fail the job through `Home::refuse`, with the path. The user's own links that come earlier in the walk stay marked after the failed rename (read).
- Found by: the plain tester (a model)

## The fix

The cause was as read. A rename within one directory aims no link elsewhere, so it walks and marks nothing. Any other marks only the links that it does aim elsewhere, after all have been checked. It passes over a colleague's links and closed folders, and fails the job by name where it cannot mark or list the user's own. [The decisions](../links-and-keys.md).

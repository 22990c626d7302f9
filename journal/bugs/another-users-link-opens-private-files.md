# Another user's link to a directory of theirs gives the cloud the job's user's private files inside it

- Status: fixed
- Test: `tests/bugs/security/users/another-users-link-opens-private-files`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a group's project directory that a colleague owns, and a job directory in which they can make a link)
- Promise: The old manual's `paths.md`, "Other users' links lead only to that user's files, or to a file that anybody can read" (beside S8)
- Shows: user 54321 owns project/ and links to it from the job's directory. In it the job's user has mine/notes, of modes 700 and 600, which 54321 cannot read. Expected: refused, as with a link straight to mine/. Got: a cloud rank reads the file, with status 0, and `run` calls the link one of "your links".
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/files/src/home/links.rs:284 checks the owner of the target itself, once. `Targets::hold` (:58) then serves all that lies below that path, with the rights of `run` (read).
- The tester's idea for a fix: remember whose link pinned a target, and check each file below it as it is opened. The pin also outlasts the file: one that the job's user later makes at a path where the other user had one is served as well (read).
- Found by: the guards tester (a model)

## The fix

The cause was as read. A target remembers whose link pinned it, and each path below it is served only if that user could read it. [The decisions](../links-and-keys.md).

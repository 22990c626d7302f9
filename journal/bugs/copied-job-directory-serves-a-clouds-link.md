# After `cp -r` of a job's directory, a link that a cloud made opens a private file

- Status: fixed
- Test: `tests/bugs/security/clouds/copied-job-directory-serves-a-clouds-link`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank; the user only copies the case and runs it)
- Promise: S8
- Shows: a cloud rank leaves a link to a file of mode 600 in a directory of mode 700. The user copies the directory with `cp -r`, and runs there. Expected: the link opens nothing, as after `cp -a`. Got: `run` calls it one of "your links", and the cloud reads the file, with status 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/files/src/home/links.rs:218: the only mark is the link's time of modification (read; the control keeps the time).
- The tester's idea for a fix: put the mark where a copy keeps it, in the link's text (such as a run of `/./` that the server takes out again for ranks), or refuse a cloud's link that leads outside what is served.
- Found by: the guards tester (a model)

## The fix

The cause was as read. A cloud's link to anything that is neither served nor public is marked in its text. [The decisions](../links-and-keys.md).

# A replay misses changes that leave no trace in its notes

- Status: fixed
- Test: `tests/bugs/recovery/undo/a-replay-gets-other-answers-from-the-file-system`
- Kind: wrong answer, status 0
- Takes: a lost node, after another process has changed one of these since the snapshot: an extended attribute that the job lists; the size of a file that the job has open only for writing, and asks with `fstat`; or the bytes of an input over 1 MiB that has two links, and keeps its size and time, as with `cp -p`
- Shows: the replay has the later answer from its start, with no warning
- Found by: a tester (a model)
- Cause: [the read set](../validating-inputs.md) notes no attributes, and does not see `fstat`. It cannot use the time of change of a file with two links, since the second may be the journal's.
- Idea for a fix: hash the attributes into the answer, and ask the journal whether it has a link. Counting every write-only file would stop each job that shares a log.

A reviewer (a model) added two rows. The job renames a directory and reads a file in it, which another process then rewrites: every name below counts as the job's own.
And a home rank asks a small open file's time with `fstat`, where only its bytes count.

## The fix

An answer holds a hash of the mode and the `user` attributes, and calls on descriptors are noted. The journal is asked whether a link is its own. A moved file's answers go under its first name.
The five rows joined the table of changed inputs, which plays them in a cloud too.

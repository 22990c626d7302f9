# A moved rank finds a staged file's old mode

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-rank-finds-a-staged-files-old-mode`
- Rank: 3 (model-labelled)
- Group: single
- Found by: a fixer (a model), who read the code for [another bug](a-chmod-of-a-staged-input-stops-its-moved-reader.md)
- Promise: A move never changes what a rank finds when it looks.
- Shows: A script runs `chmod 750` on a file in the first node's `$TMPDIR`. The moved rank finds mode 644, with status 0.
- Cause: The first node's report gave only the file's size and time.
- Fix: It also gives the permissions, and the keeper puts those on the copy before the call runs. That adds no round trip.

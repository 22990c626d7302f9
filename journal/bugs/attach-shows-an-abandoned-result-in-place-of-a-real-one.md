# `attach` shows an abandoned result in the place of a real one

- Status: fixed
- Test: `tests/bugs/recovery/snapshots/attach-shows-an-abandoned-result-in-place-of-a-real-one`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: an ordinary fault
- Promise: R1, R15
- Shows: [the same loss](results-with-a-time-in-them-are-still-lost-from-the-output.md) in a detached job, although its transcript holds both courses.
- Found by: a fixer (a model), as a sibling

`attach` matched the replay as `run` did. It now cuts a file back as it follows a job. For a job that has succeeded it reads the transcript twice, and leaves out the standard output between each rollback and its snapshot's mark.

# A move of a rank that keeps making temporary files is refused for a file that it does not read

- Status: open
- Test: `tests/bugs/moves/move-is-refused-for-a-descriptor-that-is-open-for-an-instant`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (a rank that makes or renames temporary files at the instant of a move)
- Promise: docs/moving.md: temporary files follow their rank
- Shows: expected 30 moves. One is refused with "it reads $TMPDIR, which is missing or different on the target", or "cannot read $TMPDIR". The job runs on unharmed, and the move can be asked for again.
- Repeats: nearly every run of the script, which makes thousands of files a second. Once in about 1,000 moves of ranks that make a few hundred, there for a file that is only written
- Found by: a fixer (a model), with a tester's random moves

## Why it is open

There was no time for an attempt. Both causes are read, not proved.

- `locate` in checkpoint/src/temporary/mod.rs opens a name's directory with `O_PATH` for an instant. A survey, or a stop at that instant, takes that descriptor for the program's. It could hold the stop signal off and be left out of surveys.
- `Survey::add_files` reads a running rank's descriptors, then their paths, then its temporary files. A number that is used again in between pairs one file's flags with another's path, and a file that is renamed in between is not seen to be carried. A survey could leave temporary directories to the list that the stopped rank makes.

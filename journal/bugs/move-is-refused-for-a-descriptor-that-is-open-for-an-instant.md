# A move of a rank that keeps making temporary files is refused for a file that it does not read

- Status: fixed
- Test: `tests/bugs/migration/open-files/move-is-refused-for-a-descriptor-that-is-open-for-an-instant`
- Rank: 3 (model-labelled)
- Kind: broken promise
- Takes: an unusual case (a rank that makes or renames temporary files at the instant of a move)
- Promise: The old manual's `moving.md`: temporary files follow their rank
- Shows: expected 30 moves. One is refused with "it reads $TMPDIR, which is missing or different on the target", or "cannot read $TMPDIR". The job runs on unharmed, and the move can be asked for again.
- Repeats: nearly every run of the script, which makes thousands of files a second. Once in about 1,000 moves of ranks that make a few hundred, there for a file that is only written
- Found by: a fixer (a model), with a tester's random moves

## The fix

- Cause: The library opens a name's directory with `O_PATH` for an instant, to learn its path, and a survey or a stop took that descriptor for the program's. A survey also reads a running rank's descriptors,
  their paths and its temporary files at three different times, so it could pair one file's flags with another's path, or miss that a renamed file is carried.
- Fix: A stop that finds a thread inside that look-up is made again, as one inside a signal handler is. A survey leaves out `O_PATH` directories and the temporary paths that its own list lacks.
  The stopped rank's list has them if they are real, and the target checks that too.
- Cost: A refusal for one of those comes during the stop, and not before it.
- Not kept: Blocking the stop signal around the look-up. It would add two calls to each `rename` and `mkdir` of jobs that never move.

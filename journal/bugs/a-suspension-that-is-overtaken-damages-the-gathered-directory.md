# A suspension that the job's end overtakes damages the gathered directory

- Status: fixed
- Test: `tests/recovery/sweep.rs`
- Rank: 2 (model-labelled)
- Group: custody
- Found by: a fixer (a model), through the sweep, in one run of two
- Shows: `run` is paused while it writes a directory, and wakes once its job has been given up. `resume` then says "cannot read console", and the shelves are gone
- Cause: (read) the console removed the suspension's directory while it was gathering the job under the same name
- Fix: a console writes or removes one directory at a time. The lock alone made a woken console hang, so a suspension now also stops waiting once its job has ended

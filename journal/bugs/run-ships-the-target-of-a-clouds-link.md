# `run` follows a cloud's link among the program's libraries, and gives the cloud the private file behind it

- Status: fixed
- Test: `tests/bugs/security/clouds/run-ships-the-target-of-a-clouds-link`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank; the user only runs the job again, and has no rank at home)
- Promise: S8
- Shows: a cloud rank replaces libphysics.so, in the job's directory, with a link to a library of mode 600 in a directory of mode 700. The link has the mark of 2001. Expected: it opens nothing. Got: the next job's cloud rank reads that library at its own path, with status 0 and no word from `run`.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/run/programs.rs:87 and :89 ship whatever the loader lists, through any link, and a shipped file is served whatever its mode, even as a dot file (files/src/home/outside/code.rs:60) (read).
- The tester's idea for a fix: ship only what `links::resolve` reaches. The program itself goes the same way, and can be any private executable or script. A cloud can also name a private library in the `DT_NEEDED` of a file that it rewrites, with no link at all (read).
- Found by: the guards tester (a model)

## The fix

The cause was as read. The link is refused as it is made, and `Server::ship` goes through `real_path`. The tester's sibling, a private library named in the `DT_NEEDED` of a file that a cloud rewrote, is not closed. [The decisions](../links-and-keys.md).

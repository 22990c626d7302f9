# `run` executes a cloud's code as the operator when it asks the loader for the program's libraries

- Status: fixed
- Test: `tests/bugs/security/clouds/run-executes-a-clouds-code-while-listing-libraries`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile cloud rank; the user only runs the same program again, and has no rank at home)
- Promise: S3, F13; the old manual's `security.md`, What each file allows
- Shows: a cloud rank replaces ./model with one that was linked with `--audit=mark.so`. The user runs it `--on east`. Expected: it runs only in east, as an ordinary library of it does. Got: mark.so runs on the login host, as the user who has operator.pem, and writes outside the job's directories. It needs no spawn, so a fix for K37 leaves it.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/tools/cli/src/run/programs.rs:124 runs `ld.so --list` on the program, and the loader runs audit libraries even then (read; the mark names the host).
- The tester's idea for a fix: find the libraries by reading the ELF files, as `Needs::of` in outside/foresight.rs does, or run the loader with no access to files that it could change. A detached job's new console lists them again, with no act of the user's.
- Found by: the guards tester (a model)

## Fix

The cause was as read. `run` reads the ELF files and follows the loader's rules itself (crates/tools/cli/src/run/libraries.rs). It starts the loader only on
`/bin/sh`, with an empty environment, to learn where the system keeps a library of some name. [The decisions](../clouds-code-at-home.md).

- Cost: one short process for each object that needs a name not yet seen. A `glibc-hwcaps` folder in the user's own directories is not searched, so the baseline library is what is fetched ahead.
- Other tests: `it_finds_what_the_loader_loads` compares the result with the loader's own, for five programs in four environments.

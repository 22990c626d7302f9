# A library's tuned build hides what its plain build needs, and the job fails in a cloud

- Status: fixed
- Test: `tests/bugs/files/served/a-tuned-build-hides-what-the-plain-library-needs`
- Rank: 3 (model-labelled)
- Found by: a tester (a model)
- Promise: An unmodified program runs in a cloud with the libraries that it has at home.
- The tester's cause: `find` in crates/tools/cli/src/run/libraries.rs follows every build since 31e9c6f2, but with one set of `known` names. The tuned build comes first and finds `libinner.so` beside itself, so the plain build's `libinner.so` is skipped and not served.
- The tester's idea for a fix: Let nothing that a tuned build loads enter `known`, and tell objects apart by path.
Two libraries are installed in `lib` and in `lib/glibc-hwcaps/x86-64-v4`, each with a run path of `$ORIGIN`. A cloud rank that takes the plain builds, here by `--cpu-baseline x86-64-v2`, exits with 127, and `run` names `lib/libinner.so` as not served.
It showed in 3 of 3 runs, and the control is right. **It is a regression where home's processor takes the plain build too.** `TUNED=xeon_phi` shows that: f683c38 and the last release are right, and this build is wrong.
As the script stands, those two fail on a machine that has level 4, and the build just before 31e9c6f2 is right.

## The fix

The cause was as read. A tuned build, and all that it leads to, is told apart by its path, and keeps no other library of its name off the list.

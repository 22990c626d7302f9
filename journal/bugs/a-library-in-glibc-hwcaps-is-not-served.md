# A job fails in a cloud if one of its libraries has a build in `glibc-hwcaps`

- Status: fixed
- Test: `tests/bugs/files/served/a-library-in-glibc-hwcaps-is-not-served`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: A program's libraries go with it to a cloud, with no option, and a cloud rank finds at a path what it would find at home.
- The tester's cause: Since 079152ee `run` finds libraries by its own rules (crates/tools/cli/src/run/libraries.rs), and looks only in each directory itself. The loader first tries `glibc-hwcaps/x86-64-v2` to `-v4` below each, and before glibc 2.37 also `tls`, `x86_64`, `haswell` and `avx512_1` (not tried). So the file that ranks load is not on the list.
- The tester's idea for a fix: For each directory of a search path, list the name in those subdirectories as well, with all that each needs.
A library outside the job's directory, found by the program's `rpath`, has a tuned build in `glibc-hwcaps/x86-64-v2`. Home's rank loads that one.
The cloud's rank is refused it, loads the plain one, and the job fails with "a remote rank tried to use a path that is not served".
It showed in 4 of 4 runs, and the control is right. **It is a regression:** the build before (f683c38) and the last release are right.

## The fix

The cause was as read. For each directory of a search path the list has the builds in `glibc-hwcaps` and in the older subdirectories, with what they need, up to the first plain one. It takes all of them, since a cloud's processor may choose another than home's. It costs nine looks for each directory, once.

# A netCDF job fails in a cloud if its user has `~/.dodsrc` or `~/.aws/config`, and the advice does not help

- Status: fixed
- Test: `tests/bugs/files/served/netcdf-job-fails-in-a-cloud-if-the-user-has-a-dodsrc-or-aws-config`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use (Debian's netCDF 4.9.0 reads those files as it starts, also for local files)
- Promise: B1. F15 allows the failure, but its advice cannot be followed.
- Shows: both ranks make their files, and `run` exits with 1 and says to use `--files $HOME`. With that very option it says the same. `--files ~/.dodsrc` gives "Not a directory", so no option serves it. Seen once: `~/.aws/config` fails the job alike, and there the advice works, but serves `~/.aws` with its credentials to the cloud, for writing too.
- Repeats: 3 of 3 runs; the control (no `.dodsrc`) 0 of 3
- The tester's cause: the old manual's `paths.md` serves a dot file only where `--files` names it, `--files` takes only directories, and the message names the file's parent (from the messages; the code was not read).
- The tester's idea for a fix: let `--files` name one file, or add a way to call a path absent, and have the message give an option that works. Do not advise serving `~/.aws`.
- Found by: the clients tester (a model)

## The fix

netCDF reads five dot files as it starts (seen with `strace`), and uses them only to reach servers. A rank gets `EACCES` for those, `run` says so, and the job goes on. One with settings for Zarr, which change local files, still fails it. For any other dot file the message no longer advises a `--files` that cannot help. Letting `--files` name one file was not done: it would send passwords to the cloud.

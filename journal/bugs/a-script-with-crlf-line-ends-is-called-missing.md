# A script with CRLF line ends fails with only "No such file or directory"

- Status: fixed
- Test: `tests/bugs/operations/jobs/a-script-with-crlf-line-ends-is-called-missing`
- Rank: 3 (model-labelled)
- Found by: a tester (a model), as a lead; a fixer (a model) wrote the script
- Promise: Bad input gets a clear error.

- Cause: the kernel looks for `/bin/sh` with a carriage return, and its error was passed on as if about the script.
- Fix: `run` and the start and stop commands read the first line beforehand (crates/daemons/keeper/src/script.rs). A keeper does so after a failed start, which covers a spawn.
- Weighed: refusing every first line that ends in CRLF would refuse `#!/usr/bin/perl -w`, which runs.

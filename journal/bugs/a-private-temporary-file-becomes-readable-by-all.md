# A script's `mktemp` file of mode 600 becomes 644 when a moved rank fills it

- Status: fixed
- Test: `tests/bugs/files/temporary/a-private-temporary-file-becomes-readable-by-all`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: security
- Trigger: plain use
- Promise: A moved job ends with the bits of an undisturbed run. Read ones follow up to 64 MiB, staged ones up to 8 MiB and 256 names; using one that stayed stops the job by name.
- Shows: status 0, and every account on the first node can read the content
- The tester's cause: `O_TRUNC` needs only `Need::Way` (`temporary/src/guard/uses.rs:41`), so the cloud makes a new file. `delivery.rs:185` puts that, with its own mode, in the original's place
- The tester's remedy: a rank that overwrites a file which stayed gets its mode, group and access list first
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: overwriting a file that had stayed behind made a new one, with the rank's umask
- Fix: the keeper first makes an empty file with the original's mode and access list
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees

# With `$TMPDIR` inside a `--scratch` directory, no rank can move to a cloud that lacks both

- Status: fixed
- Test: `tests/bugs/files/temporary/nested-scratch-directories-refuse-every-move-to-a-cloud`
- Rank: 2 (model-labelled)
- Group: scratch
- Found by: a tester (a model)
- Kind: broken promise
- Trigger: plain use
- Promise: A running job spans firewalled clusters, and grows and shrinks across them, with no restart or code change.
- Shows: "cannot give it temporary directories of its own: Read-only file system"
- The tester's cause: each gets a backing of its own (`files/src/remote/namespace.rs:78`), and making the inner one's mount point leaves the outer one read-only (read)
- The tester's remedy: back only the outermost missing directory, and make the others in it
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: each missing directory had its own backing, and the inner one's mount point needed a read-only cover
- Fix: the inner one is made in the outer one
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees

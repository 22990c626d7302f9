# A directory that a moved rank made private stays open on its first node, with the new files in it

- Status: fixed
- Test: `tests/bugs/files/temporary/a-moved-ranks-chmod-of-a-directory-is-not-delivered`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: security
- Trigger: plain use
- Promise: Temporary files that a rank or command wrote follow it, with mode, times, attributes, holes, links and inode number. Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are.
- Shows: status 0; `/tmp/out` has 755 for 700, and another account reads what the rank wrote after its `chmod`
- The tester's cause: `temporary/src/delivery.rs:165` does nothing for a directory that exists, and `make_directory` adds 700 to a new one
- The tester's remedy: one description of a file, and one placer, for images and deliveries
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a delivery knew only a file's bytes, mode and time, and only made directories under free names
- Fix: each name has one description, with attributes and access lists. Links and holes are kept, and a name may change its kind
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees

# Files that reach the first node at the end lose access lists, attributes, hard links and holes

- Status: fixed
- Test: `tests/bugs/files/temporary/delivery-drops-access-lists-attributes-links-and-holes`
- Rank: 1 (model-labelled)
- Group: delivery
- Found by: a tester (a model)
- Kind: security
- Trigger: plain use
- Promise: Temporary files that a rank or command wrote follow it, with mode, times, attributes, holes, links and inode number. Files left at the end reach the first node; past 256 MiB, or if the name is taken, `run` says where they are. A moved job ends with the bits of an undisturbed run.
- Shows: status 0, no word. A list's mask becomes the group's mode, so a group that was shut out reads the file. Two names become two files, and 32 MiB of holes are filled
- The tester's cause: `Content` (`temporary/src/delivery.rs:44`) carries only bytes, mode and time; images use other code
- The tester's remedy: one description of a file, and one placer, for images and deliveries
- Repeats at 953f10fe: 3 of 3; control right 2 of 2
- Cause: a delivery knew only a file's bytes, mode and time, and only made directories under free names
- Fix: each name has one description, with attributes and access lists. Links and holes are kept, and a name may change its kind
- See also: [the design](../delivery-of-temporary-files.md), and `tests/moves/trees.rs`, which compares whole trees

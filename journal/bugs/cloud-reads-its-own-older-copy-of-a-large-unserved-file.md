# A cloud rank silently reads its node's older copy of a large unserved file

- Status: fixed
- Test: `tests/bugs/files/served/cloud-reads-its-own-older-copy-of-a-large-unserved-file`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a data set of over 256 MiB on both sides, and one record corrected at home)
- Promise: F15 (X35 excuses it)
- Shows: the two copies of 1 GiB differ in three bytes, and in their times by a year. Expected home's bytes, or a failure that names the path, as at 200 MiB. Got "new" at home, "old" in the cloud and status 0.
- Repeats: 4 of 4 runs; the control is right in 3 of 3.
- The tester's cause: crates/state/files/src/sight.rs:137 hashes the size and 256 spread blocks, and not the time (read; the control agrees).
- The tester's idea for a fix: check each block against home's hash when it is first read, or hash the whole file. crates/state/mover/src/manifest.rs:19 takes size and time for proof in the same way.
- Found by: the known tester (a model)

## The fix

The cause was as read. Each part of 64 MiB is hashed on both sides before a byte of it is read, which costs a round trip a part. `a_copy_of_a_terabyte_costs_only_what_is_read_and_no_byte_of_that_differs` shows that the rest is not hashed. [The decisions](../the-view-proves-its-copies.md).

# In a cloud, an append with `RWF_APPEND` overwrites the records of other ranks

- Status: fixed
- Test: `tests/bugs/files/served/append-by-pwritev2-in-a-cloud-overwrites-other-ranks-records`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (`pwritev2` with `RWF_APPEND` on a descriptor without `O_APPEND`). No race: barriers part all writes.
- Promise: F1, F6, V1
- Shows: expected "a0 a1 b0 b1 c0 c1". Got "a1 b1 c1": all of the home rank's records are gone, with status 0.
- Repeats: 3 of 3 runs; the control (both ranks at home) 0 of 3
- The tester's cause: crates/state/files/src/remote/writing.rs:39 (read). Only the descriptor's flags make a write an append. The node's kernel turns this call into a write at the size that it last knew.
- The tester's idea for a fix: the request does not carry the call's flag, so have the library stand in for `pwritev2`, and append through a descriptor with `O_APPEND` or refuse with `EOPNOTSUPP`. `write-with-rwf-noappend-appends-in-a-cloud` is the mirror case.
- Found by: the clients tester (a model)

## The fix

The keeper makes the write through a descriptor of its own, with `O_APPEND`. See [calls that the kernel settles](../calls-the-kernel-settles.md).

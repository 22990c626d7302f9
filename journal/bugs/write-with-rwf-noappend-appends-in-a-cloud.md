# In a cloud, `pwritev2` with `RWF_NOAPPEND` succeeds and appends

- Status: fixed
- Test: `tests/bugs/files/served/write-with-rwf-noappend-appends-in-a-cloud`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (Linux 6.9 or later, and a descriptor with `O_APPEND`)
- Promise: F15, V1
- Shows: a rank rewrites the first four bytes of its log. Expected "done: step 1", as at home. Got "open: step 1done", with status 0.
- Repeats: 3 of 3 runs; the control (at home) is right in 3 of 3.
- The tester's cause: crates/state/files/src/remote/writing.rs:39 (read). The place is chosen by the descriptor's flags alone, and the call's offset is dropped.
- The tester's idea for a fix: a true append comes with the size that the node's kernel knows as its offset, so take a lower one as meant; or have the library refuse the flag on a served file.
- Found by: the leads tester (a model)

## The fix

The keeper makes the write through a descriptor of its own, with no `O_APPEND`. See [calls that the kernel settles](../calls-the-kernel-settles.md).

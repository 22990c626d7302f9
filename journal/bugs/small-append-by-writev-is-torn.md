# An append of 4,800 bytes is torn if it is one writev of many pieces

- Status: fixed
- Test: `tests/bugs/files/served/small-append-by-writev-is-torn`
- Rank: 2 (model-labelled)
- Kind: lost data (records are mixed)
- Takes: an unusual case (writev with more than 256 pieces on an O_APPEND descriptor, from two nodes at once)
- Promise: F6
- Shows: expected every record whole, far below 1,020 KiB. 530 to 664 of 1,500 record slots held parts of two ranks' records. Status 0.
- Repeats: 3 of 3 runs; the control (one write of the same bytes) 0 of 3
- The tester's cause: crates/state/files/src/remote/writing.rs:39 with remote/replies.rs:131 (read). With FOPEN_DIRECT_IO each piece takes one of a request's 256 page slots, so the kernel splits the call, and each part is appended at home by itself.
- The tester's idea for a fix: have the library's writev join the pieces for a served file that is open for appending, or state the limit of 256 pieces.
- Found by: the files tester (a model)

## The fix

The keeper joins an append of over eight pieces, and writes it as one. See [calls that the kernel settles](../calls-the-kernel-settles.md).

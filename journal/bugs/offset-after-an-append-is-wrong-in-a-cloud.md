# After an append, a cloud rank's file offset points at another rank's record

- Status: fixed
- Test: `tests/bugs/files/served/offset-after-an-append-is-wrong-in-a-cloud`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (ranks take turns by barriers to append, and note lseek(SEEK_CUR) or ftell for an index)
- Promise: F1, F6
- Shows: expected record 1 at offset 8. The offset says 0, where record 0 is, and so on for each of the cloud rank's records. Status 0. The bytes themselves land rightly.
- Repeats: 3 of 3 runs; the control (fstat before the write) 0 of 3
- The tester's cause: crates/state/files/src/remote/writing.rs:39 (read). The mount appends at home's end and ignores the kernel's offset, but the kernel sets the descriptor's position from its own idea of the size, which no message refreshes. A read on an O_RDWR|O_APPEND descriptor goes on from that wrong place too.
- The tester's idea for a fix: have the kernel's size refreshed before an append when the node's knowledge is in doubt (for example through the getxattr or getattr that precedes a write), or state it as a limit.
- Found by: the files tester (a model)

## The fix

Before an `lseek` the keeper asks the mount where the last append really ended, and moves the descriptor there. That takes a round trip unless the file has an exclusive lease. The tester's refresh of the size cannot work, since no request precedes the write. See [calls that the kernel settles](../calls-the-kernel-settles.md).

# A few open scratch files make a move from a cloud miss its deadline

- Status: fixed
- Test: `kinds::a_few_scratch_files_cross_a_long_link_within_the_default_deadline`
- Rank: 2 (model-labelled)
- Found by: CI on a starved machine, where two tests with 30 such files failed. A fixer (a model) traced it.
- Promise: A running job grows and shrinks with no change to its code.
- Shows: a rank in a cloud holds four `O_TMPFILE` files in the job's directory, 200 ms from home. Its move home is refused after 35 s. Snapshots of such a rank are as slow, and may be given up.
- Cause: A regression of 2776e09a. To tell a deleted file from one whose name the kernel has dropped, `lasting_name` in crates/library/checkpoint/src/procfs.rs called `statfs` and `stat`, and each is a round trip. A survey and a stop ask for each descriptor's name many times, one file after another.
- Fix: It first reads the count of links that the kernel holds, which costs no round trip. A file with none has no name to find. If that count is stale, `has_name` still asks home, and the move is refused. The move above now takes 14 s.
- Cost: None.
- Wrong guess: that the tests' closed files were slow. Sampling the rank's system calls showed only the open ones.

## What remains

An open file without a name still costs round trips one after another: about a dozen where it is saved, and four or five where it is made again in a cloud. With 30 files at 10 ms on a busy machine, a move from home
stood still for 9.2 s, as it does at 953f10fe. Dozens of such files on a long link need a longer `--deadline`.

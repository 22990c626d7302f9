# A rank with a large compressed archive open cannot move

- Status: fixed
- Test: `tests/bugs/migration/open-files/a-rank-with-a-large-compressed-archive-open-cannot-move`
- Rank: 2 (model-labelled)
- Kind: a burst is refused
- Takes: plain use
- Shows: "refused: its deadline of 31.4 s passed".
- Found by: a review tester (a model). A fixer wrote the script again.
- Regression: yes, from 20d44b6f, which [searches such archives for keys](keys-after-the-first-mebibyte-of-a-gzip-archive-are-served.md). 3256a69 is right.

## The fix

- Cause: a moving rank opens its files again, and home unpacked up to 1 GiB of each before it answered.
- Fix: a compressed file of over 1 MiB is searched at its first read or write, and not when it is opened. Its first block is served after a search of the first two, since a move reads the first page of each mapped file.
  The script was also tried with the archives open for update, for appending, and mapped in both ways.
- Rejected: a smaller bound, which serves the keys behind it, and a search before the move, which holds up a drain.
- Cost: such a file with a key now opens, and its first read or write fails the job. The wait for the search remains, after the move.
- Left: a file that is still changing, or lies in `tmpfs`, has no blocks, so a move waits for its search if the rank has it mapped.
- Also tested by `a_large_compressed_key_opens_but_is_neither_read_nor_changed` in crates/state/files/src/home/session/tests.rs.

# Ranks that were parted lose updates to an atomic counter in a file that they map afterwards

- Status: fixed
- Test: `tests/bugs/files/served/atomic-counter-in-a-mapped-file-loses-counts-after-a-move`
- Rank: 2 (model-labelled)
- Kind: wrong answer
- Takes: an unusual case (neighbours that share memory through a file in the job's directory, and map it after a move)
- Promise: what a rank could see at home stays true after a move, or the move is refused, or the job stops with the cause
- Shows: two ranks counted 208 of 400, and the job exited with 0. If they map the file first, the move is refused.
- Cause: each node has its own pages, and changed bytes are merged at home.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

- Fix: Each write-back carries a digest of the bytes that its stores replaced. Home compares it with the file, one write-back of a file at a time, and stops the job by name if another has changed any of those bytes. No message or output that followed the stores is seen.
- Cost: Home reads the pages before it writes them. Two nodes that store to the same byte with nothing to order them stop the job even if both store the same value, as when every rank fills a whole array.
- Not kept: Letting equal values pass, since two ranks that each add one to a counter store the same value. Stopping at the second writable mapping, which would stop ranks that write their own parts of one `numpy.memmap`. Passing pages from node to node, since FUSE does not see a store and ranks at home use no mount.
- Left: A rank at home can store in the microseconds between home's comparison and its write. An operation that puts the old value back before the next write-back, such as a spin lock's, leaves nothing to compare, but what it guards is compared.
- Other tests: `two_nodes_that_add_to_a_mapped_counter_count_right_or_stop_the_job`, and a unit test in `protocol/stores.rs`.

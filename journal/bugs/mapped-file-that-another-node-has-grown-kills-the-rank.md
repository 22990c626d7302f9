# A rank dies with SIGBUS when it reads, through a mapping, what another node has just appended

- Status: open
- Test: `tests/bugs/files/mapped-file-that-another-node-has-grown-kills-the-rank`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an unusual case (a mapping that is longer than its file)
- Promise: whoever gets a message sees every change that came before it
- Shows: rank 0 appends 8 KiB, a barrier follows, and the cloud rank is killed as it reads them. At home it gets the bytes.
- Cause: a refresh drops the pages, but gives the kernel the size that the node last knew (`remote/by_number.rs`, read). The kernel answers a fault past that size without asking the mount.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

Asking home for the size at each refresh would put a round trip into every message of a node that maps any changing file, and stop its messages in a cut. It would also miss a mapping that has read no page yet. The watch should show `mmap`, so that only a mapping past the file's end pays.

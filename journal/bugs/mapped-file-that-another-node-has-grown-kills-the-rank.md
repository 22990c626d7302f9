# A rank dies with SIGBUS when it reads, through a mapping, what another node has just appended

- Status: fixed
- Test: `tests/bugs/files/served/mapped-file-that-another-node-has-grown-kills-the-rank`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an unusual case (a mapping that is longer than its file)
- Promise: whoever gets a message sees every change that came before it
- Shows: rank 0 appends 8 KiB, a barrier follows, and the cloud rank is killed as it reads them. At home it gets the bytes.
- Cause: a refresh drops the pages, but gives the kernel the size that the node last knew (`remote/by_number.rs`, read). The kernel answers a fault past that size without asking the mount.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

- Cause: A refresh gave the kernel no size at all: its lookup is made once and kept. The first try, which changed only that lookup, failed the script.
- Fix: The keeper sees each `mmap` of a file, a restorer's too, and tells the mount how far it reaches. A refresh then gives the kernel the file's size.
- Not kept: A false size that covered the mapping, which spared a round trip and [gave wrong answers](the-end-of-a-mapped-or-copied-file-is-wrong-in-a-cloud.md). That page has the cost.
- See also: [`mremap`](remapped-file-that-another-node-has-grown-kills-the-rank.md).
- Other tests: `a_mapping_reaches_what_others_add_to_its_file_and_no_further`, `a_mapping_that_was_made_before_a_move_grows_with_its_file`.

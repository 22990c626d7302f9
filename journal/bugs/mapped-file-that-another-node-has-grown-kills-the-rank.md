# A rank dies with SIGBUS when it reads, through a mapping, what another node has just appended

- Status: fixed
- Test: `tests/bugs/files/mapped-file-that-another-node-has-grown-kills-the-rank`
- Rank: 2 (model-labelled)
- Kind: crash
- Takes: an unusual case (a mapping that is longer than its file)
- Promise: whoever gets a message sees every change that came before it
- Shows: rank 0 appends 8 KiB, a barrier follows, and the cloud rank is killed as it reads them. At home it gets the bytes.
- Cause: a refresh drops the pages, but gives the kernel the size that the node last knew (`remote/by_number.rs`, read). The kernel answers a fault past that size without asking the mount.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

- Cause: A refresh gave the kernel no size at all: its lookup is made once and kept. The first try, which changed only that lookup, failed the script.
- Fix: The keeper sees each `mmap` of a file, a restorer's too, and tells the mount of one that reaches past the end. A refresh then gives the kernel a size that covers the mapping, without asking home. A fault reads, and a short read tells the kernel the true end, so `SIGBUS` still comes where it would at home. No `stat` shows that size.
- Cost: A wake-up of the keeper for each `mmap` of a file but the loader's. An append to a file that its node has so mapped drops the pages, and may wait a round trip.
- Not kept: Asking home at each refresh, which would put a round trip into every message.
- See also: [`mremap`](remapped-file-that-another-node-has-grown-kills-the-rank.md).
- Other tests: `a_mapping_reaches_what_others_add_to_its_file_and_no_further`, `a_mapping_that_was_made_before_a_move_grows_with_its_file`.

# A rank dies with SIGBUS when it reads another node's bytes through what `mremap` added to a mapping

- Status: fixed
- Test: `tests/bugs/files/served/remapped-file-that-another-node-has-grown-kills-the-rank`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case (a mapping that `mremap` stretches past its file's end, before the file grows)
- Promise: whoever gets a message sees every change that came before it
- Shows: rank 0 appends 8 KiB, a barrier follows, and the cloud rank is killed as it reads them. At home it gets the bytes.
- Cause: the mount is told [how far an `mmap` reaches](mapped-file-that-another-node-has-grown-kills-the-rank.md), and not an `mremap`.
- Found by: a fixer (a model), who fixed it for `mmap`

## The fix

- Fix: Allocators call `mremap` all the time, so the keeper cannot be shown each one. The library stands in for the program's own calls, which the C library's allocator does not go through.
  After one that makes a mapping longer, it finds the file in `/proc/self/maps` and tells the mount.
- Cost: That reading, in a program that has mapped a file itself.
- Left: The file is found by its name, so one that has lost it is missed. So is a static program's call, or a raw one.
- Other test: `so_does_a_mapping_that_mremap_has_stretched`.

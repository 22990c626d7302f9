# A cloud can read credentials that lie in the job's directory in an archive that is not plain tar or gzip

- Status: open
- Test: `tests/bugs/trust/keys-in-an-xz-archive-are-served`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (such a backup in a served directory)
- Promise: private keys are not served
- Shows: a cloud rank unpacked the backup and counted the lab's keys.
- Cause: keys are known by their text, and [only gzip](keys-in-a-gzip-archive-are-served.md) is unpacked.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## Why it is open

`xz`, `bzip2`, `zip` and `zstd` could each be added, with a decoder at home that reads what a cloud has written. No search can know every encoding, or read a large archive to its end at each `open`. Refusing all compressed files would refuse real inputs.

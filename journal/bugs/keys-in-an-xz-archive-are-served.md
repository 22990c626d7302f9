# A cloud can read credentials that lie in the job's directory in an archive that is not plain tar or gzip

- Status: fixed
- Test: `tests/bugs/security/clouds/keys-in-an-xz-archive-are-served`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (such a backup in a served directory)
- Promise: private keys are not served
- Shows: a cloud rank unpacked the backup and counted the lab's keys.
- Cause: keys are known by their text, and [only gzip](keys-in-a-gzip-archive-are-served.md) is unpacked.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

Streams of `xz`, `bzip2` and `zstd` are searched [as those of gzip are](keys-after-the-first-mebibyte-of-a-gzip-archive-are-served.md), and a zip file's small members as a tar archive's.
The decoders read what a cloud may have written, so each has a bound on its memory and on what it reads. No search can know every encoding: an archive inside an archive, for one, is not recognised.

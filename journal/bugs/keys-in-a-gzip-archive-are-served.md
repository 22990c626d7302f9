# A cloud can read the credentials in a `tar czf` backup in the job's directory

- Status: fixed
- Test: `tests/bugs/security/clouds/keys-in-a-gzip-archive-are-served`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: plain use (a backup of the site's directory, and a job that starts beside it)
- Promise: private keys are not served
- Shows: a cloud rank unpacked the backup and counted the lab's seven keys.
- Cause: keys were looked for only in plain text and plain tar archives.
- Found by: a fixer (a model), who tried each of [the manual's caveats](../caveats.md)

## The fix

The first 1 MiB that a gzip stream unpacks to is searched too. It costs that much unpacking wherever such a file is checked, as at each `open`. There is a unit test in `home/keys.rs`.

[Longer archives](keys-after-the-first-mebibyte-of-a-gzip-archive-are-served.md) and [other encodings](keys-in-an-xz-archive-are-served.md) have their own pages.

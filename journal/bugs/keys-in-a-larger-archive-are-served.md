# The cluster's own keys are served once their archive is over 64 KiB

- Status: fixed
- Test: `tests/bugs/security/clouds/keys-in-a-larger-archive-are-served`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a tar of the site's folder in the job's directory)
- Promise: S9
- Shows: site.tar, of mode 600, holds the credentials and 100 KB of notes. Expected: refused, as it is without the notes. Got: a cloud rank reads authority.key from it, with status 0.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: crates/state/files/src/home/keys.rs:9 and :20 search only files of up to 64 KiB, and only for the text of one kind of key (read).
- The tester's idea for a fix: no search by content can be complete, so narrow the promise, or withhold files that only their owner may read unless `--files` names them.
- Found by: the guards tester (a model)

## The fix

The cause was as read. The start of every file is searched, and the small members of a tar archive. No search finds a compressed copy, and the manual says so. [The decisions](../links-and-keys.md).

# Keys in a gzip archive are served if 1 MiB of data comes before them

- Status: fixed
- Test: `tests/bugs/security/clouds/keys-after-the-first-mebibyte-of-a-gzip-archive-are-served`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: Keys stay hidden from clouds. `keys-in-a-gzip-archive-are-served` is listed as fixed, and the README's known issue is only for an archive "that is not plain tar or gzip".
- The tester's cause: `packs_key` in crates/state/files/src/home/keys.rs searches the first 1 MiB that the file unpacks to. The old manual's `paths.md` says so. This is `keys-in-a-larger-archive-are-served` again, for gzip.
- The tester's idea for a fix: If the unpacked start is a tar header, walk the members as for a plain archive, and keep the verdict for the file's version. Otherwise widen the known issue.
The job's directory holds `tar czf backup data credentials`, with 2 MB of data and the lab's credentials. A cloud rank reads all seven private keys. The same archive without `z` is refused.
It showed in 2 of 2 runs, and the control is right. It is no regression: f683c38 and the last release have it too.

## The fix

A compressed stream that is a tar archive is walked like a plain one, through its first 1 GiB (`home/keys/packed.rs`). The verdict is kept for the file's version, and nodes that open it together wait for one search.
Any other stream still costs 1 MiB of unpacking, now once.

The bound stays because a stream cannot be skipped through: the first [read, write](a-rank-with-a-large-compressed-archive-open-cannot-move.md), rename or removal of such an archive waits for it to be unpacked, and refusing longer ones would refuse real inputs. `keys::tests` has a case for each format.

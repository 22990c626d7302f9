# Keys in a gzip archive are served if 1 MiB of data comes before them

- Status: open
- Test: `tests/bugs/trust/keys-after-the-first-mebibyte-of-a-gzip-archive-are-served`
- Rank: 2 (model-labelled)
- Found by: a tester (a model)
- Promise: Keys stay hidden from clouds. `keys-in-a-gzip-archive-are-served` is listed as fixed, and the README's known issue is only for an archive "that is not plain tar or gzip".
- The tester's cause: `packs_key` in crates/state/files/src/home/keys.rs searches the first 1 MiB that the file unpacks to. docs/paths.md says so. This is `keys-in-a-larger-archive-are-served` again, for gzip.
- The tester's idea for a fix: If the unpacked start is a tar header, walk the members as for a plain archive, and keep the verdict for the file's version. Otherwise widen the known issue.
The job's directory holds `tar czf backup data credentials`, with 2 MB of data and the lab's credentials. A cloud rank reads all seven private keys. The same archive without `z` is refused.
It showed in 2 of 2 runs, and the control is right. It is no regression: f683c38 and the last release have it too.

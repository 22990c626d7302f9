# On NFS, parted ranks' random file calls disagree with a model of one disk

- Status: fixed
- Test: `tests/bugs/sites/nfs/parted-ranks-random-calls-disagree-with-one-disk`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a fixer (a model), who looked for the same mistake elsewhere
- Shows: the model of `tests/files` fails once its ranks have been parted. `SEED` and `PHASES` vary it
- Cause: a home rank used its NFS client's cache as if no other kernel had the job's files
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md)

# On NFS, a home rank's mapping and a cloud rank's reads and writes miss each other

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-home-ranks-mapping-parts-from-a-cloud-ranks-file`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a fixer (a model), who looked for the same mistake elsewhere
- Shows: after a barrier the cloud rank misses a store, or the home rank loads old bytes, with status 0
- Cause: a home rank used its NFS client's cache as if no other kernel had the job's files
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md)

# On NFS, a cloud rank misses what a home rank has copied into an open file

- Status: fixed
- Test: `tests/bugs/sites/nfs/a-cloud-rank-misses-what-a-home-rank-copied-into-an-open-file`
- Rank: 2 (model-labelled)
- Group: nfs
- Found by: a fixer (a model), who looked for the same mistake elsewhere
- Shows: after a barrier, the bytes of a `sendfile` are missing, with status 0
- Cause: they were in the home node's cache
- Fix: [the keeper makes such a copy itself](../ranks-on-nfs.md), while the job is spread. The server then copies nothing by itself

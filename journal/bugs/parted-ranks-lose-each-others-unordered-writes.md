# On NFS, parted ranks lose each other's unordered appends and writes

- Status: fixed
- Test: `tests/bugs/sites/nfs/parted-ranks-lose-each-others-unordered-writes`
- Rank: 1 (model-labelled)
- Group: nfs
- Found by: a fixer (a model), who looked for the same mistake elsewhere
- Shows: three ranks of one host are parted, and then append to one log and write their own bytes of one page, all at once. Records and bytes are lost, with status 0
- Cause: a home rank used its NFS client's cache as if no other kernel had the job's files
- Fix: [while the job is spread, keepers go round the cache](../ranks-on-nfs.md)

# An agent's state directory on NFS ties its hosts

- Status: fixed
- Test: `tests/bugs/sites/nfs/an-agents-state-on-nfs-ties-its-hosts`
- Found by: a tester (a model), on a hint from the author of [the tie](a-home-ranks-mapped-page-undoes-a-parted-ranks-unordered-write.md)
- Kind: needless refusal
- Shows: on a node that is served the job's files, no rank can move without its host: "it shares memory with rank 0".
- Cause: each rank there maps the node's fence, which is a file in `--state`. That counted as a writable mapping on NFS.

## The fix

A file in the state directory itself is one node's, so no other client writes its pages. Neither the agent's look at earlier mappings nor the keeper counts it.
The script shows the first. The second needs a node that has some of the job's directories by NFS and is served others, and was not run.

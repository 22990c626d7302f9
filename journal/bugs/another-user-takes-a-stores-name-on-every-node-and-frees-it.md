# Another user holds the name of the job's store for a while, and a rollback loses temporary files

- Status: fixed
- Test: `tests/bugs/security/users/another-user-takes-a-stores-name-on-every-node-and-frees-it`
- Rank: 2 (model-labelled)
- Kind: security
- Takes: an unusual case (a hostile user of the nodes, and then an ordinary lost node)
- Shows: the other user holds the name in each node's /tmp while a command writes there, and then frees it. The snapshot is called done. After the rollback the rank is stopped for a file that "stayed on a node that it has left".
- Cause: the file got no record, so no image had it.
- Found by: a fixer (a model), as a test of [the fix for its sibling](another-user-takes-a-jobs-rollback-away.md), which also fixes this

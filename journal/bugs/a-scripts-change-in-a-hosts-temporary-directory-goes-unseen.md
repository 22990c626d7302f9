# A script's change in a host's temporary directory goes unseen

- Status: fixed
- Test: `tests/bugs/files/temporary/a-scripts-change-in-a-hosts-temporary-directory-goes-unseen`
- Kind: wrong answer, status 0
- Takes: a job script that changes `/tmp` or a `--scratch` directory while the job runs, and then a lost node, or a moved rank that has the file open
- Shows: the replay finds a flag, or a replaced table, at an earlier step. The moved rank reads the old bytes, while a neighbour at home reads the new
- Repeats: each in every run (3 of 3); the control passes
- Found by: a reviewer (a model)
- Cause (read, not proved): [the read set](../validating-inputs.md) leaves out temporary directories, which the console cannot see. A moved rank asks its first node only when it uses a name, and a descriptor uses none.
- Idea for a fix: each agent compares its own node's answers before a rollback, and watches the staged files that ranks have open elsewhere.

A rollback now stops the job at such a name, and a keeper [holds its rank's open copies against their originals](../one-table-of-claims.md#what-names-do-not-show).

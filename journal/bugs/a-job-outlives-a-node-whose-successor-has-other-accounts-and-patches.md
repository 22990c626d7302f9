# A job outlives a node whose successor has other accounts and patches

- Status: never released
- Test: `tests/bugs/recovery/snapshots/a-job-outlives-a-node-whose-successor-has-other-accounts-and-patches`
- Found by: a fixer (a model)
- Shows: [The first attempt](a-replay-reads-a-changed-table-among-its-nodes-libraries.md#what-was-tried) to count a node's own system files ended such a job. The script guards the second.

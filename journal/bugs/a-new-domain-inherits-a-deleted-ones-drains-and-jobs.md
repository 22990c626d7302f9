# A domain that is added after another was deleted inherits its drained nodes, and its jobs in `report`

- Status: fixed
- Test: `tests/bugs/operations/daemons/a-new-domain-inherits-a-deleted-ones-drains-and-jobs`
- Rank: 3 (model-labelled)
- Found by: a tester (a model), as a lead; a fixer (a model) wrote the script
- Promise: `report` says where a job ran and what that cost. `status` lists the nodes that were drained.

- Cause: `add-domain` took the highest id in the file plus one, and the log knows a domain only by its id.
- Fix: `init`, `add-domain` and `revoke` record each name's id beside the authority's key (crates/core/cluster/src/ids.rs). A name that returns gets its id back, and another gets a new one.
- Weighed: a line in the cluster file would be deleted with its domain, or missing from an old copy. The credentials' directories hold the ids too, but a tidy operator deletes them. A domain's generation cannot tell a new domain from a revoked one.
- Cost: a deleted domain stays in `status` as cut off until home's daemons restart, even when another is added.
- Left: an id is used again once all 255 have been, or if its domain was deleted before any record was made. Prices are not in the log: `report` uses today's cluster file, as the manual says.

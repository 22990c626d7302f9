# A job forgets the rollback that a lost node has yet to undo

- Status: fixed
- Test: `a_node_that_was_lost_a_day_of_rollbacks_ago_can_still_learn_what_was_undone` in `crates/control/membership/tests/scenarios/endings.rs`
- Rank: 2 (model-labelled)
- Group: temporary
- Found by: a fixer (a model), by reading
- Promise: A rollback takes back the job's temporary files.
- Shows: A job remembered 256 rollbacks, which is four hours of one a minute. A node that returns learns from that list which of its temporary files an abandoned timeline made. After more it would leave them for its next rank to find (read, since no lab has run so many).
- Cause: The list was made for people to read, and its bound stayed when agents began to rely on it.
- Fix: A job remembers 16,384, and the causes of the last 256. The others take about ten bytes each, which count toward the registrars' limits.

This moves the bound to 11 days of a loss each minute, and does not remove it. Each rollback has a snapshot of its own, so no two can be merged.

`own_recoveries` finds a resumption by the text of its cause. That is harmless: only the leader makes causes, and the list serves only to announce rollbacks.

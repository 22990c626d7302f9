# Checking a burst from outside

In [the work that was set aside](work-set-aside.md), a model that wrote none of Causeway listed the manual's promises, and only then read [the independent check](../tests/independent/README.md).
It found no rule for offers, spares, long moves, kept jobs, ties, held output, changed inputs or an overload under losses. The bursting job has a scene and a rule for each.
Its losses come one at a time, with no drawn faults beside them. `git show 2b934b00:journal/the-last-independent-check.md` has that build's ten runs, which found two bugs.

## The second reading

Four rules had been changed after they failed, and nobody else had read the changes. Another model read them for the port.

| Rule | The change | Verdict |
|---|---|---|
| `outcomes_are_true` | An epoch may come of an offer, with no command | Not taken. It excused any kind of epoch, and before the pending commands had claimed theirs. The check's own later rule excuses only a move. That now also reads `west:3` and `east-0` as offers, which only a bursting job makes |
| `outcomes_are_true` | A long `shrink` may name the rollback that completed it | Taken. Two runs were clean without it, but the registrars do name that epoch, since no rank adopts the commit's. It holds only in a bursting job, still demands the move's own epoch, and demands that both leave the domain empty |
| `only_a_remote_nodes_own_disk_is_read_only` | A cloud's write outside the job's directories must fail on every lab | Taken. It demands one exact result, as before, and the manual's. The old rule demanded success where the lab shares its files. Its forgery now runs on such a lab |
| `only_a_loss_causes_a_rollback` | Each `resume` makes one rollback | Taken. Only the first after a recorded `resume` is excused, and no other kind of job has one |

## An overload that took a minute to build

In the port, the overloaded receiver once needed 65 s to fall behind, of the 120 that a wait may take. The guess is that its file appeared in the middle of a step, so that most senders only waited in that step's barrier.
They now gather first, and it took 2 s in both later runs.

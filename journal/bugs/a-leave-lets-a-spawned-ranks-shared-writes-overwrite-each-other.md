# A leave sets a file's shared pointer back under a spawned rank

- Status: fixed
- Test: `tests/bugs/mpi/elastic/a-leave-lets-a-spawned-ranks-shared-writes-overwrite-each-other`
- Rank: 2 (model-labelled)
- Group: leavers
- Found by: a fixer (a model)
- Promise: A file's shared pointer passes to the first rank that stays.
- Shows: A child logs through a file that it has opened with its parents, and rank 0 leaves. 7 of 214 confirmed records were overwritten, one write failed, and the job gave 0.
- Cause: [The earlier fix](a-leave-lets-a-threads-shared-writes-overwrite-each-other.md) had each rank of the barrier hold its own threads back. A spawned rank is in no such barrier.
- Fix: The leaving keeper holds its own lock from the copy until the decision, which stops everybody. Whoever waited for it then asks the heir. The pause on all ranks is deleted.

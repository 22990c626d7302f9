# A Python lock that nobody shares keeps its rank in the cloud

- Status: fixed
- Test: `tests/bugs/migration/processes/a-python-lock-that-nobody-shares-keeps-its-rank-in-the-cloud`
- Rank: 2 (model-labelled)
- Kind: blocked shrink, and no snapshots
- Takes: plain use
- Promise: B1 (grows and shrinks with no change to the code). The old manual's `moving.md` lists "it has shared memory" as a refusal, with the advice to free it, which a user cannot do for an import.
- Shows: `import zarr` (2.18, with numcodecs 0.15) makes a `multiprocessing.Lock`, which is a POSIX semaphore that is unlinked at once. No other process has it. From then on each move of the rank is refused with "it has shared memory (/dev/shm/sem.XXXXXX)". A job that imports it at its start cannot burst. One that imports it at its first output, in the cloud, cannot be shrunk.
- Repeats: 3 of 3; the control (a thread's lock) is right.
- The tester's cause: (from the behaviour) a shared mapping of a deleted file in /dev/shm is refused, though it has no name, no other process maps it, and the rank has no child.
- The tester's idea for a fix: carry it as a private thing, like a deleted file or a memfd, if no other process of the node maps that inode.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

## The fix

- Cause: Every writable shared mapping was refused.
- Fix: A one-page mapping of a removed `/dev/shm/sem.*` travels as its content. The new copy maps it from a memfd, so a child that it forks later shares it.
  A moved rank cannot see the node's other processes, so its agent decides, in each survey and again while the rank is stopped. It refuses if another process maps the inode, or if
  `pagemap` shows that another has touched the page, which covers processes that it may not inspect. It also refuses if `/dev/shm` has a name for the inode: glibc makes each semaphore under a
  name that it removes at once, so the maker's mapping says "deleted" even while the semaphore has its name.
- Cost: For a rank with such a semaphore, each of those looks reads the mappings of all the node's processes.
- Left: A process that the agent may not inspect, and that has opened the semaphore but not yet used it, is not seen.
- Also run, once: a rollback, a fork after it, and refusals for a named semaphore, for two ranks that share one (at home and in a cloud) and for an outside process.
- Other tests: `semaphores_without_names_move_and_are_shared_with_later_children`, `what_cannot_move_is_named_and_runs_on`.

# A Python lock that nobody shares keeps its rank in the cloud

- Status: open
- Test: `tests/bugs/moves/a-python-lock-that-nobody-shares-keeps-its-rank-in-the-cloud`
- Rank: 2 (model-labelled)
- Kind: blocked shrink, and no snapshots
- Takes: plain use
- Promise: B1 (grows and shrinks with no change to the code). docs/moving.md lists "it has shared memory" as a refusal, with the advice to free it, which a user cannot do for an import.
- Shows: `import zarr` (2.18, with numcodecs 0.15) makes a `multiprocessing.Lock`, which is a POSIX semaphore that is unlinked at once. No other process has it. From then on each move of the rank is refused with "it has shared memory (/dev/shm/sem.XXXXXX)". A job that imports it at its start cannot burst. One that imports it at its first output, in the cloud, cannot be shrunk.
- Repeats: 3 of 3; the control (a thread's lock) is right.
- The tester's cause: (from the behaviour) a shared mapping of a deleted file in /dev/shm is refused, though it has no name, no other process maps it, and the rank has no child.
- The tester's idea for a fix: carry it as a private thing, like a deleted file or a memfd, if no other process of the node maps that inode.
- Regression: no. The release is wrong too.
- Found by: the clients tester (a model)

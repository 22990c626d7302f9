# The image of a group

## The problem

A table in a node's shared memory kept its job at home, and took all its snapshots away. So did a POSIX segment, or a semaphore that two ranks use. ESMF, ADIOS2 and any model with one lookup table a node have these.
A wrapper that waits is the same problem: several processes hold one object of the kernel's, and an image is of one process.

## The design

A group's image is its processes' images, with each shared object in exactly one of them.

1. **Each process lists what it holds that another could hold too, once it has stopped.** It names each object by its device and inode.
2. **When the whole company stands still, its agent checks that nobody else holds any of them, and chooses one carrier for each.** It gives each object a random key, and tells each process its roles.
3. **On the target, the carrier makes the object and hands its descriptor to the agent. The others ask for it by key.** Each then puts it at its own addresses and numbers.

A *company* is the ranks of a node that go to one target, or all of them in a snapshot. The agent knows nothing of what an object is, and holds no byte of it. Images stay what they were to everything that
stores, codes or fetches them, so moves, snapshots and kept jobs need nothing more. A rank's wrappers and children took [another way](process-trees.md), and [signals](signals-among-ranks.md) need no carrier.

Two rules complete it. In a snapshot nobody who shares runs on until every carrier has been read. And a rollback restores ranks that shared on one node.

| Option | Verdict |
|---|---|
| Each image holds all the bytes that its process maps | No agreement is needed, and pages that go ahead would cross once. But a snapshot would store a table 128 times, and the target would hold it so often for a moment |
| The agent reads the object, and sends it as an image of its own | It needs `/proc/PID/map_files` or `mem`, and so root or kinship, which a restarted agent lacks. The log, the holders and the parity would all learn of a second kind of image |
| The library of MPI carries its own windows | Small, and no use for what a program makes itself |
| The first copy to arrive makes the object, and each fills the parts that it maps | No carrier is needed, but then every page needs an owner, and seals and sizes race |
| **One carrier, and descriptors handed over by key** (chosen) | |

## Segments

The first kind of object is a *segment*: memory with no name, which a shared mapping or a descriptor holds. That covers MPI's windows, shared anonymous memory, memfds, and POSIX segments and semaphores that have been unlinked.
It replaces the special case for a semaphore that only one process has.

**Reading all of it.** The carrier is a process with a descriptor, or else the one whose mapping begins lowest. It may map only a part, while its neighbours map the rest. `mremap` with an old length of zero makes a second mapping
of any length from that offset, with no descriptor. The end is found by halving, since a page beyond it cannot be faulted in. Nobody can reach what lies below the lowest mapping.

**Holes.** Reading a hole in shared memory allocates it, so a sparse window of 100 GB must not be read. `mincore` shows the pages that are in memory, but calls a swapped one absent. So if `smaps` then counts any swap for the mapping, all of it is read. So is a segment of huge pages, or one in a `/dev/shm` that is on a disk: the first version trusted `mincore` there, and would have sent zeros for pages that were not mapped or cached.

**Bytes arrive once.** The pages come in the carrier's image as private memory, and are written to the new segment a few megabytes at a time, each part being freed as it goes.

**Who else has it.** A process cannot see that, so the agent reads the mappings and descriptors of the node's processes, once for all ranks that ask at the same time. Ranks that hold one segment are companions, and any other holder refuses the move.

**Segments that keep their names** are temporary files too, and were in the image of every rank that had used them. Such a name now counts as one more holding, and the best one: its carrier takes the file along in the
ordinary way, and the other ranks leave it out and wait for the descriptor. Only a name that a rank has written or mapped is listed. Ranks that have merely read a file are not tied, and a rollback may put them on different nodes,
where one would wait for the other for ever.

## What was found on the way

- A snapshot lets each rank go as soon as its own image has been read. A small rank could then write to a segment that a large one was still sending. Hence the second wait.
- A rollback left each rank on its present node. Ranks that had shared in the snapshot, and had been parted since, would have waited for each other's descriptors. They now follow one of their old node's ranks.
  The log knows only whether any ranks were tied, so all of a node's ranks do so.
- The seeded test was refused twice in some twenty seeds, for a holder with no name. That was the tracer which a rank has during a survey, and which shares its memory. A rank's own children no longer count.
- The planner treated a tied rank as one that cannot move. It now packs a group as one unit.

A table of 16 MiB among 64 GiB of holes, shared by six ranks, crosses as under 30 MiB in all. The seeded test has random groups of a host's ranks share windows, segments and semaphores, by random parts and
descriptors, through three moves, two lost nodes and a shrink. It compares a digest of all that they saw with an undisturbed run's. Two seeds also gave equal digests with no daemon as root.
Without the second wait the seeded test still passed for four seeds, so a unit test holds that rule.

## System V segments and semaphores

They outlive their processes and are named by the node's ids, which programs send round. Three ways were weighed, and the last was built.

| Option | Verdict |
|---|---|
| Emulate them on files in `/dev/shm`, which move already | Small. But it changes jobs that never move: `ipcs`, static commands and attaching after `IPC_RMID` would all differ |
| Make new objects on the node, and translate ids in the library | Raw calls go past it, each rank needs the whole host's table, and somebody must remove every generation |
| An IPC namespace for a host's arrivals | Ids and keys are exact, through `shm_next_id`, and the objects go with the last rank |

The namespace had been ruled out, since ranks in user namespaces of their own cannot join one. So their keepers meet first: the one that binds an abstract socket makes it, and the
others find its pid by connecting. A keeper then lends its capabilities to the restorer, which needs no user namespace of its own. Ranks race for `shm_next_id`, so one that gets a wrong id removes that and asks again.

An object is one more kind of holding, and only its maker may carry it. So a job script's object refuses the move. The agent removes the originals when it kills their maker on its first node.
A rank asks for the namespace if it has ever had an object, since a program that makes one in each step may have none at the survey. Through UCX, that covers most of conda's programs.

## A stop inside `MPI_Win_allocate_shared`

ADIOS2 was expected to need System V, and did not. It makes an MPI window at each write, and its first move was refused: "descriptor 14 is a socket". That was our own socket for the window's
descriptor, which pinned the rank on purpose. With thousands of ranks some would always be there. Now a stop closes it, and the ranks agree to begin again. That costs each window one more reduction within the node.

## What is left

| | Why |
|---|---|
| `SEM_UNDO`, and message queues | No call reads what the kernel would undo. Both are refused |
| A System V key that a job script has made, and that a tied host first asks for after a move | It [stops the job](a-moved-ranks-numbers.md#keys) |
| One descriptor that a rank has sent to another | They share its offset. `kcmp` finds that, and it is refused |
| A shared mutex with priority inheritance | The kernel looks its owner up in the waiter's pid namespace. Nothing shows that memory holds one, so the library watches the C library's calls that ask for one. That refuses a move, and after a move it stops the job |
| A process of another account that holds a segment | The agent cannot read its mappings. The page's own count shows it only for a segment that one rank maps once |

Each look at a node's processes reads all their mappings and descriptors, once in the stop. Its cost on a node of 128 ranks was not measured.

# Ranks on NFS

## The problem

The first test on a real NFS server, by a tester (a model), showed ten ways to lose data or read it stale, nine with no fault. All came from one assumption: that home's file system is coherent.
An NFS client holds writes back, believes names, sizes and pages for up to a minute, appends at the size that it believes, and widens a write to the whole of a cached page. Ranks of one node share one client, and never notice.
A move gives them two: another node's, or the console's.

What is owed is what the ranks would have seen had none moved, and the manual's order between home and the clouds. What two clients never gave each other under stock MPI is not.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Serve home's ranks through the console | A mount cannot be slid under open descriptors, so every home rank would have to move at the first burst. Then 512 nodes' output passes one process |
| Tie the ranks that have one file open for writing | Misses names, and files opened later. Fortran opens inputs for writing, so few ranks could part |
| The mounts' rule: `syncfs` before a message leaves, doubt after one arrives | The cheapest for a model. But the keeper is not told when a write has ended, and is not shown the `close` that frees a lock. And it does not help two ranks that write one page, or append, between the same two barriers |
| The console tells home's nodes of each change | Each cloud write would wait for 512 nodes, and for any that is paused |
| Set `O_DIRECT` on the ranks' descriptors | NFS refuses it beside `O_APPEND`. The program would see it, and an image would carry it to a disk that needs alignment |
| **While the job is spread, the keeper goes round the cache** | Chosen. The rule is one sentence, and needs no idea of who has told whom |

So the keeper asks the server about each part of a path, and about a file before each read, and drops pages that have changed. It makes each write itself, with `O_DIRECT`. The agent says when, by removing a file, so a lost
state directory errs on the safe side. Once the job is whole again each file and directory is checked once more, and the cache is then trusted.

Apart from that, a node calls `syncfs` on the job's network file systems before a rank's image counts. A file that was mapped, closed and unmapped has dirty pages and no descriptor.

## Appends

NFS has none, so all who append take turns.

| Who gives the turn | Verdict |
|---|---|
| A lock on the file | It would clash with the program's own: on NFS, `flock` is a lock on all bytes |
| A lock on a hidden file | NFS 3 keeps a dead node's lock for good, and `nolock` mounts would exclude nobody |
| **The console** | It already knows which nodes have gone. A turn outlasts a broken connection by 5 s, for a keeper whose agent has died in mid-write |

## What the client's habits force

- While anybody on the host has a file open for writing, a new change attribute drops no pages. So the keeper drops them, whenever the version differs or was first seen under one step of the server's clock ago. It compares no clocks.
- `fadvise` skips mapped pages. But the client unmaps a file from all processes when it goes from cached to direct access, so one read of each kind comes first.
- Loads and stores make no call, so a rank with data mapped asks its keeper at each message. The question is a `read` of an impossible descriptor, which only a filter for NFS shows. Elsewhere it is asked once after each `mmap` or pause, and the kernel answers.

## What it costs

Counted from the calls. The only server at hand is emulated, so nothing was timed.

| A home rank's call on NFS | While the job is spread | Otherwise, once watched |
|---|---|---|
| `read`, also of a pipe | The keeper's 12 µs, and for a file one `GETATTR` | The keeper's 12 µs |
| `write` | A copy, a `GETATTR` and a stable `WRITE`, as on a `sync` mount | Nothing more |
| An append | Also a round trip to the console | Nothing more |
| A call with a path | A `GETATTR` for each part | Nothing more |
| A message, with data mapped | A `syncfs`, a look at the mappings, and a `GETATTR` for each file | A question every 20 ms |

Each rank's first read of an input drops it from the node's cache, so neighbours that read it at different times each fetch it.

## Left

The client writes whole pages, so a mapping for writing [ties its host](bugs/a-home-ranks-mapped-page-undoes-a-parted-ranks-unordered-write.md). Ranks of different hosts can still undo each other that way, as under any MPI. What `splice` writes goes through the cache, and is sent at `close`: the keeper cannot wait on a pipe.

# The parts of a mount

## The problem

`Volume` had methods in 24 files, and its one `State` had 15 public fields. Each file was short, but any method could call any other, so no import showed what depended on what.

| Option | Verdict |
|---|---|
| A struct with its own lock for each file | Lookups, leases, holds and mappings change one inode together. Several locks would open races that a pure move must not |
| A struct for each file that only wraps the volume | Types that own nothing |
| **Pure state below, and functions above** | Chosen |

`remote/state` has what a volume knows, under the one lock, and neither calls home nor answers the kernel. Batches, rooms, numbers, holds and leases keep their tables private there.
Locks, listings and forwarded calls share nothing with those, so each owns its state and its lock. Every other kind of request is a module of functions. `Volume` has methods in one file.

## The circles that this showed

| Between | Undone by |
|---|---|
| Lookups, standing opens, leases and reading | `describing`, below them all, takes home's word about one file |
| Leases and standing opens | Letting a standing handle go is a lease's end, and lives there |
| Leases and mappings | The volume counts its exposed mappings |
| Opening and naming | `families` says whose a name is |
| Attributes and writing | `writing` has the change that waits for home |
| The session and forwarded calls, which hold volumes | The file systems share those, and the session does not know them |

Two are left: `session` with `seen`, and `namespace` with `own_disk`.

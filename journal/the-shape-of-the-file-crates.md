# The shape of the file crates

## The problem

A design review, by a model, named three things in `undo`, `files` and `temporary` that a newcomer could not read one piece at a time.
Their files were short, which hid that. Nothing here was to change behaviour or a stored form, so each step moved code, and the compiler
checked the move.

| | Before | After |
|---|---|---|
| `undo`'s largest import cycle | 63 of 69 files | 4 of 90: the store and its three parts |
| A mount's `Volume` | 116 methods in 22 files, over one struct of 14 fields | 5 methods, and 13 parts over an `InodeCache` of 40 methods and 5 fields |
| `temporary::Journal` | 86 methods in 16 files | 32 in 4, of which 8 only lead to another type |

The cycles are the strongly connected components of the files' `use` lines and qualified paths, with re-exports followed and test modules left out.

## Untying `undo`

The guess was that recording and rolling back really needed each other. They did not. The knot had three causes:

- **Helpers lived with their first user.** `disk` imported `store` for one predicate, and the intent log imported the rule on inputs for `nanoseconds`.
- **A file held a record's form, its writer and its reader.** `open_files`, `listing_order`, `room`, `caches`, `checksums` and `locks` each did.
- **`Rollback` both judged and acted,** so whatever the check used could reach whatever changed a file.

| Option | Result |
|---|---|
| Only move whole files into folders | Not built. The files of the second kind belong to two or three groups, so the folders would import each other |
| A crate for each group | Not built. The compiler would then enforce the direction, but nearly every field of the records would be public to the workspace |
| Move items, and turn the methods that cross a boundary into functions | Chosen |

`recording` and `validating` now use only `base`, and neither knows the other. `restoring` uses all three. It needs `recording` in two places,
since a rollback is a writer too: it notes the replay's first answers, and it merges intervals. The judging half of `Rollback` is `StoreSurvey`.

Only the table in `lib.rs` guards the direction. `Store` and `Interval` still know each other: an interval finds its store by its path, and the
store lists its intervals. Parting them would have added an argument to most calls.

## Splitting `Volume`

| Option | Result |
|---|---|
| A lock for each kind of state | Not built. A write reads the inode, the open file and the disk's room, and queues its call, in one step. The order of calls to home rests on that |
| Views that borrow the one state | Not built. Most methods hand a clone of themselves to a reply, and a view owns nothing |
| Parts with their own state, over a shared cache | Chosen |

Nine of the fields never had to agree with the inodes, or only had to change under their lock: the lock waiters, the locked directories, the
directory pages, the provisional numbers, the node's own pipes, the size of the next batch (two fields), and the files with pages (two, of
which one could be derived from the other). Those went to their parts. A part may take its own lock while it has the cache's, and never the other way round.

Six parts have no state but their links to others: `LeaseClient`, `Writes`, `Opens`, `NameCalls`, `Unlocked` and `Entries`. What they keep is for each
inode or open file, and must end with it. The gain there is only that a constructor says what each may use.

## Splitting `Journal`

It had three fields, and all three only say where files lie. They are now `TemporaryLayout`. The other methods differed in which folder of a store they keep,
so each folder has a type that borrows the layout. `NameMarks`, `UndoneFiles` and `VisitorNotes` cannot reach the records at all.

## Names

`Claim` now means a claim on a temporary name, and `Ledger` a rank's list of its temporary files. Older pages of this journal have the old names.

| Was | Is | On disk, as before |
|---|---|---|
| `undo`'s `Ledger` | `IntentLog` | `ledger-N` |
| `Notice` | `StoreHead` | `notice` |
| `Claims`, `Claim`, `Claimant`, `Snag` | `LockRecorder`, `LockRecord`, `LockOwner`, `LockProblem` | `locks-N`, `claimant-N` |
| `Shelf`, `Page`, `Noter`, `Summer` | `StoreWriter`, `IntervalWriter`, `AnswerRecorder`, `Checksummer` | |
| `Hold`, `Legacy` | `ReplayGate`, `ReplayState` | |
| `Places` | `UndoScope` | |
| `files`' `Place`, `Claim`, `Holds`, `Errands` | `WritePosition`, `Lease`, `HeldHandles`, `SelfCalls` | |
| `Cargo`, `Warehouse`, `Landed` | `CodeFile`, `CodeFetcher`, `CodeLocation` | |

The first choices included `Survey`, `Naming`, `Head`, `Marks` and `Delivery`, all of which other crates had. Search before you rename.

## Libraries

- **`procfs`** reads a thread's start time and a process's children. It is not used for `maps`: version 0.18 refuses the whole file if one mapped path is not UTF-8.
  Reading its source showed that `undo`'s own reader did the same, and so could withdraw the record of a lock that only a mapping kept. That reader now takes any bytes.
  It is not used for a mount's walk over a rank's processes either. That walk must fail if a thread ends under it, and `procfs` skips such a thread.
- **`quick_cache`** was not taken for the block cache, and not measured. It resists scans, by evicting first what was used once. Blocks that are fetched ahead are
  just that, and up to 96 of the 128 may be such. The 60 lines that it would replace evict in order of arrival.

## Two tests that failed under load

`a_removal_takes_only_the_version...` had failed once in the gate. The guesses were the steps of the disk's clock and a reused inode number. Neither fits: the new file
is made while the old one exists, so their numbers and seals differ. The cause was the order of tests. A process remembers the names of the stores that it has discarded,
and reports nothing about those. All delivery tests had one store name, and another of them discards its store. Jobs never share a name, so the product was right. Each test
now has its own. In six shuffled runs of the two tests, the old one failed in just the three in which it came second, and the new one in none.

`a_shared_lock_on_a_lock_file_is_bridged...` failed once at a load of 100, and found a lock still held that it had dropped. The likely cause is a child that another test had forked,
which shares the lock until its `exec`. That was not reproduced. The test now waits until the lock has gone.

## Left alone

- **The two FUSE `filesystem.rs`,** of over 500 lines each. Each is one implementation of a trait, which Rust cannot split, and mostly signatures.
- **The two journals.** `undo` and `temporary` each have records, a read set and a walk over a path. They keep different promises in different stored forms, so one for both is a redesign.
- **The guard's messages in the form of `/proc` paths.** They have a file of their own now, but kept images send them.
- **Assertions are for debug builds only.** These crates run in the console, the keepers and the mounts, where a panic ends a job. None checks what a peer has sent.

# Every move leaves three mappings and 20 kB behind in the rank

- Status: fixed
- Test: `tests/bugs/migration/processes/a-rank-keeps-three-more-mappings-after-every-move`
- Rank: 2 (model-labelled)
- Kind: broken promise
- Takes: plain use; it does harm only after thousands of moves
- Promise: L4 (memory stays flat over resizes)
- Shows: 50 moves take a rank from 73 to 222 mappings and from 0.7 to 1.7 MB. After 800 it had 2,442 mappings and 17 MB, all of which each later move and snapshot copies. At that pace `vm.max_map_count` comes after about 21,000.
- Repeats: 3 of 3; the control (the other rank moves) is right 3 of 3.
- The tester's cause: crates/library/checkpoint/src/identity.rs:176 (read). Each new copy installs fresh `Rules` in lists that have mappings of their own, and the rules before are never freed.
- The tester's idea for a fix: free the rules before the last, or reuse their lists, while the threads are stopped outside the code that reads them.
- Found by: the stress tester (a model)

Each copy's rules were kept for good, since a thread may be parked while it reads them. They now count their users, and a new copy frees those that have none. Freeing all but the last, as the tester proposed, would be wrong for a listing that lasts through two moves.

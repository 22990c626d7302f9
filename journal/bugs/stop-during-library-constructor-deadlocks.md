# A snapshot or a move that comes while a plug-in's constructor runs deadlocks the rank for good

- Status: fixed
- Test: `tests/bugs/migration/processes/stop-during-library-constructor-deadlocks`
- Rank: 2 (model-labelled)
- Kind: hang
- Takes: plain use (`dlopen` of a library whose static initialiser calls MPI; a snapshot or move begins meanwhile, as they do by default)
- Promise: V4, R5, E17 (a failed move or snapshot leaves the rank running)
- Shows: a job of 3 s should end. The command is refused ("its ranks were let go after 15s"), and the job is still there after 75 s. HOW=move shows it for a move.
- Repeats: 3 of 3 with a snapshot, 1 of 1 with a move; the control 0 of 3
- The tester's cause: crates/library/endpoint/src/background.rs:176 freezes with the endpoint's lock held. crates/library/checkpoint/src/parking.rs:78 then calls `dlsym` (thread.rs:28), which waits for the loader's lock. `dlopen` holds that through the constructors, and the constructor's MPI call waits for the endpoint's lock. The 10 s limit starts only after this (read). background.rs avoids the same inversion for `Request::Cores`.
- The tester's idea for a fix: look `__rseq_offset` up once, at load. `birth::cpu` (`dl_iterate_phdr`) also runs under the endpoint's lock, and destructors in `dlclose` are exposed alike.
- Found by: the moves tester (a model)

The stop called `dlsym`, which waits for the lock that `dlopen` holds through constructors and `dlclose` through destructors. The symbol is now looked up at load. `dl_iterate_phdr` stays: it takes the loader's other lock, which is not held while either runs.

# After a move, dlopen of a library that is already loaded loads a second copy with fresh state

- Status: fixed
- Test: `tests/bugs/migration/processes/loaded-library-is-loaded-again-after-move`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (a library is linked or opened as libstate.so.1, and after a move is opened as libstate.so or by another path, as ctypes and plug-in loaders do)
- Promise: V2, V1, F12 (X31 excepts raw calls by the program, but this is plain `dlopen`)
- Shows: the library has counted 100 steps, and the handle should show 100. After the move it shows 0, with status 0.
- Repeats: 4 of 4 runs; the control 0 of 4
- The tester's cause: glibc's loader knows a loaded file under another name by the device and inode in its `link_map`, and reads them with its own `fstat`, which crates/library/checkpoint/src/identity.rs does not translate. Nothing updates them in the new copy (read).
- The tester's idea for a fix: stand in for `dlopen`: if the translated identity of the name is that of a loaded object, open that object's own name. Or rewrite each `l_file_id` on arrival. Stale numbers could also make the loader take a new library for a loaded one.
- Found by: the moves tester (a model)

As read. A new copy now rewrites the numbers in each `link_map` with those that the library's name has on this node. A library whose name has gone to another file gets a device that matches nothing, which also keeps a stale number from matching a new library. The field is private to glibc, so its place is found by the numbers of a library that is loaded at the start; if none is found, moves are refused. It costs one batch of `stat` calls as a rank arrives.

Standing in for `dlopen` was rejected: the loader searches by its caller's `RUNPATH`, and only it knows which file a bare name leads to.

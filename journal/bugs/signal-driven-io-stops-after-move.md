# After a move, a descriptor with O_ASYNC sends no SIGIO any more

- Status: fixed
- Test: `tests/bugs/migration/processes/signal-driven-io-stops-after-move`
- Rank: 3 (model-labelled)
- Kind: hang
- Takes: an unusual case (signal-driven I/O on a pipe of the rank's own; one move)
- Promise: V9 (flags are kept), V8, V2
- Shows: a write to the pipe should raise one SIGIO. After the move none comes, so a program that waits for it waits for ever. F_GETOWN gives 0, though F_GETFL still shows O_ASYNC.
- Repeats: 3 of 3 runs; the control 0 of 3
- The tester's cause: crates/library/checkpoint/src/descriptors/saved.rs (`Saved`) keeps no owner or signal, and `rebuild` passes O_ASYNC to `open`, where it has no effect (read).
- The tester's idea for a fix: carry F_GETOWN_EX and F_GETSIG, and set O_ASYNC with F_SETFL; or refuse. F_NOTIFY watches, a memfd's seals and an unnamed file's times are dropped as silently (the last two were seen).
- Found by: the moves tester (a model)

A descriptor with `O_ASYNC`, or a directory with `F_NOTIFY`, now refuses the move by name. A memfd's seals and an unnamed file's times, which were dropped as silently, are carried.

# A lone registrar drops all that follows early damage, and overwrites it, if its last write is torn too

- Status: fixed
- Test: `tests/bugs/operations/daemons/lone-registrar-forgets-its-log-after-damage-and-a-torn-write`
- Rank: 2 (model-labelled)
- Kind: lost data
- Takes: an unusual case (a bad byte, which is first read after a crash that tore a write)
- Promise: U6 (a lone registrar with earlier damage exits and leaves the file alone); not K13, since whole writes follow the damage
- Shows: six confirmed drains follow the bad byte. Expected: it exits and leaves the file, as it does with no torn end. Got: one warning, and it starts with none of them and rewrites the log from 370 bytes to 91.
- Repeats: 3 of 3 runs; the control shows it in 0 of 2
- The tester's cause: `hides_writes` (crates/daemons/registrar/src/format.rs:72) looks only for a whole frame that ends exactly at the end of the file (read).
- The tester's idea for a fix: look for a whole frame anywhere in what was passed over, and keep a copy of a file from which anything is dropped.
- Found by: the operator tester (a model)

## The fix

- Cause: it looked for a whole frame only at the file's very end.
- Fix: a whole frame anywhere after the damage makes it exit.
- Also: `crates/daemons/registrar/tests/cluster.rs` damages each byte of a lone registrar's log in turn.

# In a cloud `chmod g+s` on a file succeeds and sets nothing, and three other small calls differ from home

- Status: fixed
- Test: `tests/bugs/files/served/set-group-id-is-silently-dropped-and-exchange-fails-in-a-cloud`
- Rank: 3 (model-labelled)
- Kind: wrong answer
- Takes: unusual cases
- Promise: F15, V1. The old manual's `files.md` (Limits) lists only the set-user-id bit and owners.
- Shows: `chmod 2755` gives 0 and mode 755. `RENAME_EXCHANGE` fails. `fstat` of an `O_PATH` descriptor shows the file that has since taken its name. `fsync` of a removed directory gives `ENOENT`. All four are right at home. Directories do keep `g+s`.
- Repeats: 3 of 3 runs; the control (at home) 0 of 3
- The tester's cause: crates/state/files/src/remote/filesystem.rs:228 refuses the exchange (read). The others were not traced; a file that is not open at home seems to be asked for by its name.
- The tester's idea for a fix: fail a `chmod` whose bits are dropped, pass the exchange on, and answer for a replaced or removed file from what the node last knew.
- Found by: the clients tester (a model)

## The fix

- `chmod g+s`: home dropped the bit on purpose, with the set-user-id bit, though only that one is promised. It passes. Failing the call instead would stop `shutil.copy` and `cp -p` in a project's tree after `chmod -R g+s`.
- The exchange goes home, where the links in both directions are screened. Other test: `kinds::exchanged_directories_take_their_files_and_their_users_along`.
- The `O_PATH` descriptor had come to give `ESTALE`. If the node itself removed the last name, it answers from what it last knew. It cannot tell another node's removal from a rename, so that still gives `ESTALE`.
- `fsync` of a removed directory was right already, since home holds directories open.

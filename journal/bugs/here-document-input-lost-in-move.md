# A move throws away the rest of the input that a wrapper gave its rank as a here-document

- Status: fixed
- Test: `tests/bugs/migration/open-files/here-document-input-lost-in-move`
- Rank: 1 (model-labelled)
- Kind: wrong answer
- Takes: plain use (`exec ./model <<END` in a wrapper script, and one move)
- Promise: V10, V2, V1 (V11 would allow a refusal: "a pipe to another process")
- Shows: the rank should read 3000 numbers, sum 4501500. After `move` says done it reads only what stdio had buffered, then end of file: 1041 numbers, sum 541424 (one number is cut in two). Status 0, no warning.
- Repeats: 4 of 4 runs; the control 0 of 4
- The tester's cause: crates/library/checkpoint/src/birth.rs:91 takes whatever is on descriptors 0 to 2 when the last program loads for the launcher's streams. bash and dash give a here-document as a pipe, so descriptors/mod.rs:112 calls it `Standard`, and descriptors/saved.rs:320 puts the new keeper's stream in its place (read).
- The tester's idea for a fix: let the keeper tell the rank its three pipes' inodes (in the environment), and treat any other pipe as what it is: carry it if it has no writer left, or else refuse. The same mistake undoes `exec ./model 2>&1` (seen), `>&2`, `< fifo` and `> fifo`, and a rollback restores the same wrong stream.
- Found by: the moves tester (a model)

The keeper now names its three streams in the environment, so nothing that a wrapper has put in their places is taken for them. A pipe with no writer left travels with its content. Any other pipe refuses the move, and `2>&1` stays a duplicate.

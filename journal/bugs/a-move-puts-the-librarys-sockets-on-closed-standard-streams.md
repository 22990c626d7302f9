# A move puts the library's own sockets on a rank's closed standard streams, and its next print kills the job

- Status: fixed
- Test: `tests/bugs/mpi/calls/a-move-puts-the-librarys-sockets-on-closed-standard-streams`
- Rank: 3 (model-labelled)
- Kind: crash
- Takes: an unusual case (a rank silences itself by closing descriptors 0 to 2, and prints on)
- Promise: V2, V4, V9
- Shows: such a rank is moved up to 20 times. Expected: its prints go on failing with `EBADF`, as they do until the first move. Got: "killed by signal 13" and status 141. Some moves are first refused with "the image is damaged or of another version", and a snapshot with "its file calls cannot be watched".
- Repeats: 5 of 5 runs; the control (the streams go to /dev/null) is right in 4 of 4.
- The tester's cause: crates/library/endpoint/src/background.rs:160, `freeze` (read). The image's stream, and the sockets that are opened afresh after a stop, take the lowest free numbers while the program's threads run, so its text goes into them.
- The tester's idea for a fix: raise each descriptor of the library's above 2 as it is opened or received, or hold closed standard numbers with a placeholder on which writes fail.
- Found by: the leads tester (a model)

## The fix

The cause was as the tester read it. While the library starts, obeys its agent or opens its datagram socket, it holds each closed standard number with an `O_PATH` descriptor, on which reads and writes fail with `EBADF`
(crates/library/endpoint/src/closed_streams.rs). Raising each descriptor after it is opened would leave an instant in which a print goes into it. A placeholder that stayed would break `close(1); open(...)`.

- Cost: three `fcntl` calls for each batch of messages from the agent.
- Left: a stream that the program closes in the middle of a move is not held, and a shared window's descriptors are opened as the program's own would be.

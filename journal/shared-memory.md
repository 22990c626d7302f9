# Rings and doorbells on a node

## The problem

Any rank, and the agent, can be killed or stopped between two instructions, and the others must go on. A node may
hold four ranks or several hundred, and a small message should cost about one cache miss.

## Rings (reasoned, then model-checked)

| Option | Verdict |
|---|---|
| One queue a receiver, with many writers | Least memory. A writer that dies between reserving and committing blocks every other for good |
| Cells from a pool at the sender | A stopped receiver holds cells that other pairs need |
| **One ring a pair** (chosen) | No shared write. Memory and polling grow with the square of the ranks, unless both are made sparse |

The file has room for all pairs and is mapped ring by ring on first use. An empty ring starts again from its front, so
a pair with small messages touches five pages. A reader polls only rings whose bit a writer has set, and clears the bits
of quiet ones.

A record is committed by its first word, so the reader needs no separate index. The usual price is clearing the next
line's first word, which takes that line from the reader just before it polls it. Here the word holds the record's
position, and the writer clears the next one only if an old payload happens to look like it. The loom tests write
exactly such payloads, and fail when the check is taken out.

## Doorbells (reasoned)

A futex is the cheapest, but cannot be waited on together with a socket. An eventfd can, but each rank would need one for
every neighbour. A datagram socket with an abstract name needs one descriptor to ring anyone, and can be polled. Its trap is that
unheard rings count against the sender's buffer, so a few hundred stopped ranks could silence the agent; a full
sender is replaced by a fresh socket.

Whoever rings does so first and clears the sleeper's flag second. In the other order, a process killed between the two
would leave a sleeper that nobody rings again.

## A lost wake-up that the model check missed

A writer that finds its ring full asks for a wake-up, and then checks that the reader's position has not moved since. A
look at that position for another purpose, between the refusal and the request, refreshed the value that it compared with.
If the reader had just emptied the ring, the agent then slept with frames for that rank in its overflow queue, probes
included, and the job hung. The loom test called the ring in a simpler order than the agent does. A lab test that moves
700 KB messages on three threads found it after about fifty rounds; the loom test now makes the same calls.

## Who wakes the background thread

Waking it for each message to a rank that is between two MPI calls would put a system call and a contended lock into
every exchange. So a neighbour wakes it only when the neighbour is itself about to sleep, and the agent only for frames
whose sender waits for an answer.

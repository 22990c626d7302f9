# Files from afar

Later work changed when a call waits: see [the order of writes](order-of-writes.md) and [leases](file-leases.md).

## The problem

A moved rank holds logs and output files open, and opens thousands more. Its new node has no such
files, and its disk will be gone in a few hours. The program must not notice, and each call that waits
for home costs 60 ms.

## Who serves, and who mounts (reasoned)

`run` serves. A home agent could, but `run` already has the user's own permissions and view of the
directories, and lives exactly as long as the job.

The mount is a process of its own under a keeper. Inside the agent it would save a copy and a socket,
but an agent's restart would then break every open file and lose the writes on their way. Interposing
on `open` and `write` in the library was rejected because the C library's own calls bypass that, and
so does any child process.

## Is the directory shared?

Comparing device, inode and times is free and wrong: cloud nodes cloned from one image agree on all of
them, and a false "shared" sends results to a disk that is about to be released. Only something that
home has just done proves it. So `run` creates a marker file while a node is looking, which adds no
round trip, since the node must fetch the job's environment anyway.

## One ordered session a node

Calls are numbered, run at home in order, and answered from a kept reply when repeated. That one rule
gives exactly-once appends, lets `write` return at once while a later `stat` still sees it, and makes
`close` and a move's flush an empty call whose reply proves that all earlier ones ran. Its cost is
that one rank's `open` can wait behind another's 128 MiB on the same node.

## The page cache stays out

With the kernel's cache in use there are two caches to keep coherent, and its read-ahead of 128 KiB a
round trip is 2 MB/s. All files are opened for direct I/O, and the mount reads ahead itself.

Caching only read-only opens looked natural, but gfortran opens inputs for reading and writing unless
told otherwise. So any open may use the caches until that node writes the file. Blocks are named by the
file's version, and home checks the version after each read; a file changed within the last clock step
is not offered at all, since a second change could leave its times as they are.

## A wrong guess

The first log benchmark took 60 ms a line, which looked like write-behind failing. It used `dprintf`,
which calls `fstat` for every line, and `fstat` asks home. `fprintf` with `fflush` does not. Answering
`fstat` locally would be fast, but `MPI_File_get_size` needs it exact, so it stays a round trip.

## Once a domain, but only if nodes agree on the relay

Each block belongs to one of the domain's relays that answer, at first chosen by hash. With 500 ranks
reading 64 MiB, the file crossed the link 1.5 times on an idle machine, where parity explains 1.13. Counting
at home, on a busy machine with 200 readers, gave 137 reads for 65 blocks. The readers themselves made a
relay slow enough to count as paused for a moment, and each node then asked another relay, which fetched
the block again. A relay now keeps its blocks for 2 s after it stops answering: 65 reads, in three runs of
three. The price is that a dead relay holds a read up for those 2 s.

## Reading further ahead does not help

One reader got 46, 41 and 43% of a 5 Gbit/s link with 48 MiB of read-ahead (`f13d08c`), which is little more than
the link holds, so the window was the suspect. With 96 MiB (`cf764fe`) it got 44, 43 and 44%, and the window went back
to 48. The causes are in the next section.

The carrier mattered more. Timed in turn with `f13d08c` on QUIC, `baseline` on TCP wrote at 24 to 26% of the link
against 69 to 83%, and read at 18 to 28%.

## What did bound a reader

Each row is three runs of `bench/files --mbit 5000` on an idle machine, as shares of the link. The first three were timed in turn, on a
host that withheld some processor time. Other changes, to the relays' connections, lie between the rows too.

| Commit | Write | Read | 10 readers on a node | Their files crossed |
|---|---|---|---|---|
| `97e528d` | 43, 60, 78 | 33, 38, 44 | 18, 18, 17 | 2.04 to 2.08 times |
| `aa9a5cb` | 73, 75, 78 | 54, 52, 54 | 53, 49, 55 | 1.14 |
| The same, 96 MiB ahead | 57, 76, 71 | 52, 52, 54 | 52, 49, 54 | 1.11 |
| `f6dee98` | 42, 77, 80 | 64, 67, 60 | 51, 73, 68 | 1.10 to 1.14 |

- **Copies.** On a shared machine the agent's one thread spent 2.5 s on each 1,000 MiB, where the link allows 1.7, and took a page fault for
  every 4 KiB. A block was decoded and encoded at each host. Sent bare, it cost 1.8 s, and 1.4 s once the C library stopped giving its heap back
  after every block.
- **Order.** A reader's 48 blocks were 48 streams that shared the way, so the one that it needed should arrive with the last. Each host now
  answers another's requests two at a time. This went in with the copies and was not timed by itself.
- **Too much read-ahead.** Ten readers of ten files each fetched 48 MiB into a cache of 128, and half of the blocks were pushed out unread.
  A node's readers now share 96 MiB.
- **The route.** After those, one reader and ten got the same 54% with either window, and no thread was busy enough to explain it. Bulk data
  for a node crosses between paired relays, on three links. A block is addressed to a relay, and went straight to it from any of home's: nine links that
  competed, under one credit window. It now goes through that relay's partner (`9ac41c8`).

## Blocks in turn

A reader still got only 48 to 61%. Each of the three links has its own rate, and a hash gives one of them a run of blocks while the others idle, so the reader waited for the busiest.
Blocks now go round the relays in turn. The price is that a relay's death moves most blocks to another cache, and not only its own third. With that, reading 96 MiB ahead did pay. In turn, on an idle machine:

| Commit | Write | Read | 10 readers on a node |
|---|---|---|---|
| `3ed6337` | 72, 74, 72 | 61, 48, 59 | 42, 61, 77 |
| `7d6b1d4` | 65, 73, 73 | 71, 55, 70 | 62, 71, 52 |

Windows of 48, 96 and 160 MiB, and 2 or 8 blocks at once, all gave 54 to 70% on a shared machine, so they were left. The rate on the line, sampled five times a second, showed what remained:
it holds 4.4 to 4.9 of 5 Gbit/s once it has settled, and the loss is in the first second and a half. With [the link's second cut mended](wide-area-link.md#a-fast-link-on-real-threads), `84ab7e9` read at 76, 77 and 77%, in turn with 66, 57 and 61% for `3ed6337`.

The one write at 42% was not the link's fault. This virtual machine gives memory that it has never touched at 234 MB/s, and reused memory at 3.0 GB/s, and home's page cache needs 2 GB of it.
`bench/files` now writes the file at home first, and prints that rate as a control: once it was 2.7 Gbit/s, against about 26.

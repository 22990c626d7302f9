# A store to bytes that another node added to a mapped page is lost

- Status: fixed
- Test: `tests/bugs/files/served/a-store-to-bytes-that-another-node-added-to-a-mapped-page-is-lost`
- Rank: 1 (model-labelled)
- Kind: lost data
- Takes: plain use (a mapped file grows within its last page, and a cloud rank stores to the new bytes)
- Promise: a job's files are those of a run at home
- Shows: 5 of 12 stores were missing from the file, in both of two runs with e5adb7ec, and the job exited with 0.
- Found by: CI, where `a_mapping_follows_a_file_that_others_cut_and_fill_again` failed. That test had passed on a quiet machine. It failed in 23 of 53 runs under load, and at once with a round trip of 60 ms.

## The fix

- Cause: The kernel writes nothing back past the size that it knows. A refresh asked home for the size only if a mapping had whole pages past the end, and otherwise used whatever it knew.
  A refresh by the timer or for a neighbour could so write the page back with a size from before the growth, and drop it.
- Fix: The rounding to pages has gone, [for a file that is open for writing](a-moved-ranks-idle-mapped-input-makes-each-message-wait-for-home.md). Home is asked whenever a mapping reaches past the known end, so the kernel has the size before the rank hears of the growth.
- Cost: The round trip for each message, and the wait in a cut, now also meet a mapping that ends within the file's last page but past its end. A move or `mremap` rounds a mapping up to such a one. A lease spares both.
  The test's 41 barriers take 4 s at a round trip of 10 ms, 13 s at 60 ms and 42 s at 150 ms.
- Wrong guess: With six labs on two cores the fixed test did not end in 45 s, and one stack showed the library's thread in a refresh. That looked like a storm of probes, each causing a refresh.
  Sparing probes and confirmations the refresh gave 33 s for 42 at 150 ms, and nothing on the starved cores. There a round trip took 300 ms, and a test with no mapping took 35 s as well. The change was dropped.

# A joiner's loader waits for home at each step of its search path

- Status: open
- Test: `tests/bugs/files/served/a-joiners-loader-waits-for-home-at-each-step-of-its-search-path`
- Kind: slow, up to a refused join
- Found by: the fault tests, once every cloud node of the lab mounted a view of home
- Shows: at a round trip of 400 ms a join takes 5.5 s, or with six folders in `LD_LIBRARY_PATH` sometimes over 16 s. `strace` showed four or five round trips for each name that the loader tried.
- Repeats: 5 of 9 runs of this script and its variants, on a busy machine. The control was right in 4 of 4.

c8f2eab9 is as slow where it has a view: 8 s at 200 ms, with two such folders. The cause is not found. A joiner has a seat of its own in the fence, so its neighbour's messages should put nothing in doubt.
That the time has two values suggests that the answers fetched at the start expire (after 0.9 s) before the loader uses them, and are then renewed one at a time.

# A rank with hundreds of libraries

## The problem

A model on ESMF maps about 60 libraries from a conda prefix. It went to a cloud, and then its snapshots failed and `shrink` was refused at the deadline. Separately, 100 libraries in the job's directory made
a move stall for 6.6 s. Both were a round trip for each library, from three causes. Figures are for 60 ms, a development build and a machine that was overloaded threefold.

| Cause | Change | Gain by itself |
|---|---|---|
| A new copy looks all its libraries up at once, to renumber them for the loader. Since ranks are watched, each of those calls went to the keeper, which takes them one at a time | The calls carry the mark that passes the filter | 100 libraries in the job's directory: from 6.66 s to under 1 s |
| The agent described each mapped file through the rank's view, one after another. Each part of each path waited for home, since messages kept putting the answers in doubt | The agent has just had the view fetch all those paths together, so the view answers it from that, as it does a restorer | With the first change, 300 libraries in a prefix: from refused to 17 to 25 s for `shrink` |
| Each of 300 simultaneous look-ups asked home for all other doubtful paths too, as a guess at what would be wanted next | A path that is being asked for is not asked for again | `shrink` from 17 s and 386 MB to 5.5 s and 16 MB; the move out from 4.6 s of stall and 97 MB to 1.2 s and 9 MB |

The third cause was hidden by the second. It showed only as bytes: 386 MB crossed for ranks of 4 MB. The first guess was that holders were fetching the development build's large MPI library.

Describing the files on many threads was considered. It would have left about twenty round trips in each description, of which a snapshot makes two.

## Bash and the ledger

The first move of ranks behind a bash wrapper was often refused with "Resource temporarily unavailable". Bash defines its own `setenv`, and forgets what is set before its `main`. So the library's note of where the
ledger of temporary files is was lost, and the program made a second ledger after the `exec`. The agent closed the gate on the first and the rank waited at the second, so the gate of the snapshot was still closed when the move
wanted it. The library now writes the environment's slot itself.

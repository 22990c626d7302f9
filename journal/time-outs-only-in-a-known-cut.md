# Time-outs only in a known cut

`--send-timeout` first failed a send whose receiver was cut off *or had been silent* for the whole time-out. Silence was meant to cover a cut that
the agents had not noticed yet, and a paused node.

But the system makes silence itself. Testers (models) ended healthy jobs in three ways: a rank that is slow to reach `MPI_Init`, a rank that a snapshot has stopped, and
a rank whose confirmations wait behind its node's file writes. Two excuses had been added before: a mover, and a peer that owes nothing.

| Option | Verdict |
|---|---|
| An excuse for each source | Three more states to carry to every sender, and the next source ends a job again |
| The receiver's agent answers for it | Shows that the node lives, which the cut already says |
| **Only a known cut** | Chosen. It deletes two fields of each pair, and lets a rank with a time-out confirm lazily like any other |

Our first version still ran a send's clock from its posting, so a moment's outage failed a send that had long waited for its receive. The clock runs only in a cut.
A time-out therefore counts from when the agents notice the cut, and a send to a paused node waits until the node returns or is given up.

# The daemons keep freed memory

Bulk data passes through in pieces of some 60 kB, and glibc gave the heap's end back after every few. Reading 1,000 MiB
from afar, on a shared machine, with the default and with trimming at 64 MiB and mapping at 32 MiB:

| Process | Processor ticks | Page faults |
|---|---|---|
| Agent | 178, 136 | 136,000, 3,000 |
| `run` | 224, 168 | 219,000, 59,000 |
| A home relay | 152, 126 | 56,000, 6,000 |

The command sets 16 and 4 MiB instead, since an agent should stay under 50 MB. Those values were not timed apart, and no
other allocator was tried.

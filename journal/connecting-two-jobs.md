# Two jobs do not connect

## The problem

MPI lets a program that was started on its own call `MPI_Comm_connect` on another's port. Spawn, merge, connect and accept all
work among the worlds of one job. Between two jobs they do not, because the job is the unit of nearly everything:

| What is per job | What a link between two would need |
|---|---|
| A member is a 32-bit number, counted from zero in each job | A wider identity in every frame, group and pair, or a translation at each end |
| Agents route by the job's epoch, and ranks of a node share one segment a job | Each job's nodes follow the other's log, and a path between two segments |
| A relay is told only of jobs that use its domain | Each job's map is shown to the other's clouds |
| A leaver's ledger goes to the members of its epoch, and it is dismissed when they have adopted that | The other job votes in each leave, so a cut there refuses resizes here |
| A death is an epoch of one job | An order between two logs, or a receive from the dead waits for ever |
| A collective call has one epoch, and plans from one map | A pair of epochs that all members agree on |

## Options

These were reasoned about. None of the first three was built.

| Option | Verdict |
|---|---|
| Link the jobs, as above | It changes the promises on epochs, leavers and cuts, and the simulator and model check with them |
| Tunnel between the two roots | Easy, and enough for a client and a server. But messages would hang on two ranks staying in the job, and a merged communicator's collectives would lose their single crossing and fixed tree |
| Start the second program as a new world of the first job | Connect then works as it is. It needs a console, an environment, served files and an exit status for each world, where a job has one. This is the way to go if it is wanted |
| **Refuse at once, and say what works** | Chosen |

A port's name holds its job, so `MPI_Comm_connect` fails with `MPI_ERR_PORT` and does not wait. The message gives the two ways that work:
one `run` for both programs, or a spawn. Coupled models start in those ways, and a link that could lose a message or hang would be worse than none.

# A forecast before anything is rented

## The problem

`grow --dry-run` needed a live job and the cloud's relays. So an operator had to pay in order to learn whether paying would help, and could not ask about last night's run at all.

## Clouds that do not exist

`causeway plan` calls the function that `grow` calls, with another scene. A described cloud becomes a pool like one in the cluster file, whose machines are all stopped. Spares, prices and refusals then need no second copy.
Building placement's nodes directly was the first idea. But the quote counts spares from the cluster file's pools, and would have priced the real cloud beside the imagined one.

## Jobs that have ended

Somebody has to watch the job before it is asked about, and keep what was seen. None of these was built but the last, and the sizes are estimates.

| Where | Why not |
|---|---|
| In the registrars' log | All ended jobs share 4 MiB there, and the workload of 2,000 ranks with eight peers each is about 1 MB. It would also become a format to keep for ever |
| In the job's directory | Clouds can write there, a rollback would have to know of it, and a job's name does not lead to it |
| In the home directory of whoever ran it | Another operator, or a reader, would not find it |
| **Beside each registrar's log, unreplicated** | Chosen. A loss costs one forecast. The registrars treat it as bytes, and the command takes the newest copy |

The same copy serves a reader, whom the agents do not let survey a rank.

A reading makes ranks stamp their calls for 30 s, so recordings are rare: after 10 s, and then after pauses that grow fourfold. A job of eight hours has six. The last is from the later three quarters of its time at home, which is usually past its start-up.
Only a job that is all at home is recorded, since that is where the next run begins. What the stamping costs a latency-bound job in its first minutes was not measured here.

## Latency inside a cloud

`--node-rtt-ms` charges it, but nothing measures it. Home's own is in the part of each second that the forecast cannot explain, which is taken to stay, so the option gives the difference. It has been checked only against its formula.

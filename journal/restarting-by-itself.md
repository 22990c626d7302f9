# Running a kept job on with no user

## The problem

An outage at home [keeps](keeping-a-job.md) a detached job, and it then waited until somebody typed `resume`. That can be a weekend.

## Who resumes it

| Option | Why not |
|---|---|
| An agent that finds a shelf | Creating a job takes the operator's key, which is kept from the ranks' account |
| The console | It has gone, with its certificate, which is never on a disk |
| The leader, by reopening the job in its log | It could start no console without such a certificate, and it cannot check the job's files |
| **`supply --standby`** | Chosen. It has the key, runs as the user, and starts with its host. It runs `resume` itself, so no check can be left out |

So nothing happens on a site that runs no standby.

## Which jobs

Only two endings are outages: the consoles were lost, or the nodes stayed away past the time-out. The second had the same event as a guard's stop, so it has one of its own now.
Any sign of another cause leaves the job to its user: a fault, a suspension that had begun, a signal that asks it to end, or a rank that died of one and may have saved its work.

## Once

The journal's ticket already keeps a directory from running twice. It does not keep a standby from trying again after a refusal, or after a user has stepped in.

1. The standby waits for the nodes and gathers the job. That can be repeated, so a second outage meanwhile costs nothing.
2. It takes the job's one try in the log. Without that step the second of two standbys would fail on the ticket's lock, and log a refusal that stops the first.
3. The leader admits its `resume` only while the try stands and the job has no successor.

`cancel` bars the try, also for a job that is in a directory already. If the restart came first, `cancel` fails and names the new job. A user's `resume` bars it before gathering or placing the ranks, and otherwise by the job that it creates.
A standby that dies between steps 2 and 3 leaves the job kept.

`crates/control/membership/tests/scenarios/restarts.rs` drives the real leader through every order of two standbys that each try twice, and of one standby against `cancel` or `resume`.
Each commit is a step of its own, and a change of leader may lose what was proposed. With step 3's check taken out, both of those tests fail. The agents' shelves and the ticket are only in the lab's tests.

## Testing

A tester (a model) read the restart against each way in which a job stops, and wrote four scripts with controls. Each showed a bug at its first whole run, and all are fixed:
a restart [after `cancel --force`](bugs/a-detached-job-runs-on-by-itself-after-cancel-force.md), one [after a refused `resume`](bugs/a-detached-job-runs-on-by-itself-after-its-users-resume.md), one [of a suspended job after a restored backup](bugs/a-suspended-job-runs-on-by-itself-after-a-restored-backup.md),
and one [in a cloud without its bound](bugs/a-job-that-runs-on-by-itself-stays-in-a-cloud-without-its-bound.md).
It found no way to two copies. In four runs with two standbys and ranks that append to files, it paused all nodes, or paused one and killed the rest, and woke them late. Every file came out right.
A paused console keeps the handover's lock, so the standbys wait until it wakes. None of this ran on NFS.

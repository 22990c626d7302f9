# Who holds a node

`Job::held_nodes` says which nodes may not be switched off, and `usable_nodes` which a job may take. Commands, consoles and the leader each had
their own version of the second, and the first lacked `run` and the standbys.

- Holding is not a right to use. The node of `run` is held, and may lie outside the job's allocation.
- Standbys are in the log. The leader could infer them from their claims, but a new leader would call their nodes free until it had heard them.
- A node at home that a job has released is kept in the registry and not in the job, so that `undrain` can open it again with no event in each job.
- A strict rule, that a released node is never used again, was rejected for one case. After `shrink JOB home` the job would have no copy at home and nowhere to
  roll back to, and the loss of a cloud would end it. There the released nodes are a last resort, and only `drain` keeps a job off them.
- A `run` with no hosts may start in other jobs' allocations if home has nothing else, since a site with one set of agents has always allowed that.

# A mapped locale keeps a job from resuming detached

- Status: fixed
- Test: `a_job_whose_login_node_is_lost_is_gathered_from_its_rebooted_nodes_and_runs_on_detached`
- Found by: that test, 7 of 7 times, once an open input that cannot be followed counted as changed
- Shows: `resume --detach` is refused, since `LC_CTYPE` and `gconv-modules.cache` were "changed by another process".
- Cause: by reading, the new console finds another identity under those names, and has no descriptor for the old.
- Fix: a system file is judged by its name, as before.

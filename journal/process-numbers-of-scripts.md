# Process numbers of the bugs' scripts

Each script of `tests/bugs` runs in a PID namespace of its own.

## What showed

CI failed on `40c9f99f`, which had passed on another machine, in `queued-detached-segments-give-up-after-two-minutes`. All four segments had run, but `wait` said "pid 31182 is not a child of this shell" and gave 127.

The machine has 32,768 process numbers, and some thirty labs use them all within a minute. That script starts a command which ends at once, and polls for 130 s before it asks for the status.
Bash forgets a dead child's status when a later child gets the same number. These lines show it every time, in a PID namespace, and give 0 without the `echo`:

    sleep 0.1 & p=$!; sleep 0.3; echo $((p - 1)) >/proc/sys/kernel/ns_last_pid; sleep 0.01; wait $p

The same reuse can do two more things, which were not seen. `ends` polls with `kill -0`, and would wait for another script's process. And a `kill` of a command that has ended would hit one.

## Options

| Option | Verdict |
|---|---|
| Ask for the statuses earlier in that script | Not tried. It leaves every other script as it was |
| Have each background command write its status to a file | Not tried. It needs a wrapper between the script and the command, which hundreds of scripts signal by its number, and `kill` would stay unsafe |
| A PID namespace for each script | Chosen. Its numbers only count up, since no script comes near using them all. What a script leaves behind ends with it. No check, limit or timing changes |

One script made a user id from `$$`, which is now the same in each run, and draws it at random instead.

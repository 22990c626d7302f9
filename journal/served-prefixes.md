# Served prefixes

## The problem

A cloud got a job's program and libraries, but not the tables and settings that are installed beside them. OpenFOAM stopped in mid-burst when it listed its own `etc`, and a segment that started in a cloud failed for a library's settings file.
Both files were readable by everybody. The cure was `--files PREFIX`, which also lets the cloud write there.

## Options

| Option | |
|---|---|
| Serve every file that anybody can read | No: a centre's file systems are full of data that is open to its users, and not to a cloud |
| Treat `share`, `lib` and `etc` as targets of links | Everything below a target is looked up at home after each message, and libraries would lose their fetching by hash |
| Leave directories and code in the view, and make only the public data files targets | Chosen. A data file gets all that a link's target has: it is read-only, searched for keys, and an input of rollbacks |
| Also take the prefix of any code that a rank loads later | No: a cloud could then open any prefix, by asking for one of its libraries. A program that only a wrapper script names therefore has none |

Each file is judged when it is used, by its own mode and those of its directories. A link in a prefix is only a link: what it leads to must be served for a reason of its own.

## What the test found

The first test of a changed table saw the replay read the new one, with status 0. Its prefix lay in `/tmp`, where nothing counts as an input, since a node has its own. That holds for the targets of links too, and stands.
Mounted elsewhere, the same table stops the rollback.

Not measured: what a Python environment's many small files cost from home, against the comparison of a node's equal copies that they got before.

## A second reading

A tester (a model) ran conda-forge's Python 3.12 in a cloud that lacked it, with no option. It imported numpy, `ssl` and `sqlite3`, and then tried to read planted files.

| File | Outcome |
|---|---|
| An Ed25519 key: plain, in Base64, in a tar archive and in a packed one | Refused |
| A dot file, and a file in a dot directory | Refused, though the dot entries' names are listed |
| A file of mode 600 or in a directory of mode 700, also when that was set in mid-job, and after the rank had read an earlier version | Refused |
| Links to those, to data outside the prefix and to the cluster file, and a file that became such a link in mid-job | Refused |
| A file at the prefix's top | Refused |
| The `etc` of another prefix, also after the rank had spawned that one's program | Refused |
| An RSA key that anybody can read | Served: only Causeway's kind of key is looked for |

Another user's home was checked only by reading: it is no prefix if the password database gives it as its owner's home.

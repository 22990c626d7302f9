# Links and keys

The options below were reasoned, and only the chosen ones were built.

## A mark that a copy loses

`cp -r` drops the time that marks [a cloud's link](a-view-of-home.md).

| Option | Verdict |
|---|---|
| Mark every link's text with `/./` | Survives any copy, but ranks at home read another text, and a rename would have to make links anew |
| Refuse every link that leads out | Stops `python -m venv`, links to public data, and `mv run archive/run` with a relative link inside |
| Refuse where a directory or private file exists and is not served | Built first. It stopped jobs at `ln -s .. up`, and at a virtual environment of a private interpreter, though nothing followed the link |
| **Mark the text of those, and of links that dangle outside** | Their text differs at home, where the choice was a failed job |

What remains: a rename cannot change a text, so one that aims a link at something private is still refused, and one that leaves it dangling has only its times.

## A mark that changes no order

The first mark was a time of modification in 2001, on the guess that no program cares. `ls -t restart.*` does.

| Option | Verdict |
|---|---|
| No mark on a plain relative name | It can lead through one of the user's links: `out -> inputs` would make a read-only target writable under `--files out` |
| The time of access alone | A file server may change it at a `readlink`, and a client's cache hides that from a check |
| The nanoseconds alone | Lustre has none |
| **Both, and 2001 if neither is there after a `readlink`** | `tar` keeps neither, so its copies are like those of `cp -r` |

Where a link leads is worked out as if all names in the job's directories were directories, since a cloud can swap them afterwards. If one is a link after all, a `..` behind it opens nothing.

Marking every link in a renamed directory failed on a colleague's link, and made the user's own useless in the next job. Only links whose target changes are marked.

## A colleague's link

Serving only files that the colleague owns would stop a project's shared inputs. Their groups cannot be looked up cheaply, so they are taken to be in the group of the directory that they own and linked to.

## Keys

| Option | Verdict |
|---|---|
| Search all bytes as they leave | A cloud reads from just past the marker, and blocks leave by another way |
| Withhold files that only their owner can read | Everything, under `umask 077` |
| Search whole files when they are opened | Reads a data set twice |
| **The first 64 KiB of any file, and a tar archive's small members** | One read of 64 KiB at each open and uncached read. Compressed copies pass |

The search before each uncached read, and each write over a file's start, took 7.7 µs on a busy machine of 32 AMD EPYC cores (the best of 30 runs of 500, from the page cache).
Not zeroing its buffer made that 6.7 µs. The `fstat` in it takes 0.6 µs, and reading 1 MiB 48 µs. Each such request has crossed a link of 30 ms or more.
Remembering the result by the file's change time would save the rest, but a write through a mapping, or one within the clock's tick, does not move that time, so it was not done.

The `tar` crate reads the headers. The parser before it knew only octal sizes, so it stopped at a member of 8 GiB and missed a key behind that.

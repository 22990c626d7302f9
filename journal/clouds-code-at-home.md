# What home runs or loads

A cloud can write in a job's directories, and nothing on a file shows who wrote it. So home's own processes do not ask whether a file
is a cloud's. They use no file of a job's at all. The options below were reasoned, and only the chosen ones were built.

## Listing a program's libraries

| Option | Verdict |
|---|---|
| Refuse a program with `DT_AUDIT` | A file's segments can also be mapped over the loader's own code, as ldd(1) warns in general |
| Run the loader under seccomp | The code could still read the operator's key, and choose the listing, which names what is shipped |
| Use the loader only for programs outside the job's directories | An earlier job may have served them, and `LD_LIBRARY_PATH` leads back in |
| Parse `ld.so.cache` too | A private format, and the default directories are compiled into the loader |
| **Read the files, and ask the loader only about the system's names** | A test holds the result to the loader's |

The reader that guesses ahead for the view was the starting point. It needed section headers, and lost any search path over 4 KiB, which Spack writes. Both now use one reader.

## Start and stop commands

| Option | Verdict |
|---|---|
| Hide the script's directory from clouds | It is often the job's own, or the bin/ that has the model |
| Refuse the job | The cluster file may get its table later, or on another host |
| Log the served directories | A new format of the log, and it forgets ended jobs too |
| **Ask each console, and leave a mark for after the job** | The mark is made only where a command lies, so other directories get no litter |

## A detached console

Linking statically would also protect the operator's `grow` from their own `LD_LIBRARY_PATH`, but not their `ls`. Starting it with nothing, and handing it the
environment as data, needs no change to the build.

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

## Keys that ranks could read

A rank that comes home is a cloud's code, so whatever its account can read is the cloud's. That was the agent's key, and with a detached job the operator's.

| For the operator's key | Verdict |
|---|---|
| A certificate for each job from the authority | Its key is kept offline, so `run --detach` cannot reach it |
| Make the operator's certificate an intermediate authority | The authority's allows no intermediate, so every stored credential would have to be issued again |
| A token that the registrars check | The console still needs some key to get past a relay |
| **The operator's key signs a certificate, and hosts take the operator's own as the root for that one check** | Stored credentials stay good. The certificate names a random number, which goes into the console's address, so registrars and agents know its rights with no new message |

A job has no id until it is created, and whoever may create a job may run anything anywhere. Refusing a second job for one number fails once the registrars forget the first, and an expiry would trust clocks.
So `run --detach`, which waits anyway, creates the job for the first console. An address has room for 20 bits of number and 30 of name. With 28 and 20, a standby that is started every 10 s would have met a live console's address about once in three weeks.

| For the agent's key | Verdict |
|---|---|
| Ranks under a second account | The agent would need root for life, to start, signal and read them |
| systemd's `LoadCredential` | Ranks are in the same unit, and see the same directory |
| Pass the key on a descriptor, and forbid tracing at once | A rank that has outlived the last agent can attach between the `exec` and that call |
| **Read it as root, and then become the account** | The kernel forbids tracing in the same step |

One thing broke that we had not foreseen: the agent tested ptrace on itself, and so refused every move. A second process makes that test now.

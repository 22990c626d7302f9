# Replacing the console

`run` held the job's streams, environment and files, so a burst of hours depended on a login machine.

**Where it runs.** A detached job's console is `run` again, started by an agent at home with the same arguments, directory and environment. Putting it inside the
agent would have needed a second copy of all that `run` does, and an agent's restart would have become a console's loss.

**Who starts the next one.** The registrars could name a node, but after a full burst no node at home follows the job's log. Instead the console keeps two
standbys, which ask the registrars twice a second whether it has been silent for 3 s. The log gives the job to the first. The environment passes
from process to process, and is never stored.

**Output.** Everything that changes the printer's state is an entry in a transcript, in the job's directory. The next console and `attach` both replay it through the
same printer, so line counts, marks and unfinished lines need no format of their own. A console that was only paused must confirm nothing that its successor has
not read. Each writes its own file; the successor makes its file before it reads, and a console looks for that file after it writes and before it confirms.

**Files.** Open files, locks, and the replies that make a repeated call harmless die with the console. Storing them would cost a synchronous write for each call, and
locks would still lapse. A job with remote ranks has snapshots anyway, so the new console asks for a rollback. A job that has no file open through the console just goes on.

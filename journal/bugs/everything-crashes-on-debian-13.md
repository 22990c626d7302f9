# On Debian 13's glibc, every `causeway` command and every rank dies with SIGSEGV

- Status: fixed
- Test: `tests/bugs/sites/systems/everything-crashes-on-debian-13`
- Rank: 1 (model-labelled)
- Kind: crash
- Takes: plain use (glibc 2.41, and a processor whose XSAVE area is under 3,072 bytes, as this AMD EPYC's 2,560). The script fetches Debian 13's `libc6` with `apt-get download`, or takes its folder from `LIBC`.
- Promise: B1, I1; the old manual's `deployment.md`:29 says "Everything" works on Debian 13; the old manual's `moving.md`:170 allows only a refused move
- Shows: `causeway --version` prints its line and exits with 139, also in a whole Debian 13 tree made by debootstrap. `lab up` crashes there. A two-rank program that stock MPICH runs on that glibc is killed by signal 11 under `causeway run`.
- Repeats: 3 of 3 runs; the control (glibc 2.36, through the same steps) 0 of 3. glibc 2.43 of Debian sid crashes the command too (1 of 1).
- The tester's cause: crates/library/checkpoint/src/birth/loader.rs, `widen` (seen with strace). It makes the page of each size writable and then always read-only. The newer loader has a second size, for TLS descriptors, in its ordinary `.data` (offset 0x36f18; RELRO ends at 0x36000). That page also holds `_rtld_global`, so the next symbol lookup, `dlopen` or `exit` faults. The constructor is linked into the `causeway` binary too. K31 guessed only at a crash in a move between processors.
- The tester's idea for a fix: restore the protection that the page had (compare with the loader's PT_GNU_RELRO), and do not run the constructor in daemons and commands. Run one CI test on a newer glibc. Distributions that took the TLS descriptor change into glibc 2.39 or 2.34 may be hit too (not tried).
- Found by: the clients tester (a model)

## The fix

The cause was as seen. The page is made read-only again only if it lies in a `PT_GNU_RELRO` segment, rounded as the loader rounds it. Reading /proc/self/maps would do too, but /proc need not be mounted in a constructor. The constructor still runs in daemons, where it is harmless. The script downloads a C library, so it runs from `scripts/faults`.

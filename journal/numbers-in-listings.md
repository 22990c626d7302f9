# Files' numbers in listings and walks

## The problem

A moved rank's `stat`, `readdir` and `scandir` showed the device and inode numbers that it had seen at home. The C library has more ways to those numbers, and they call the kernel
past the functions that the library stands in for. After a move `getdents64`, `readdir_r`, `ftw`, `nftw`, `fts` and `ftok` gave the new node's numbers, and so did the filter and the order that a program
hands to `scandir`. A program that finds hard links or loops by comparing those with `stat`'s took one file for two, and `ftok` gave another key for the same path. Two scripts showed it in 2 of 2 runs, with right controls.

## Options

| Way | Verdict |
|---|---|
| The keeper translates in its answer to each call | It would cover static programs too, but every `stat` would then wait for the keeper. It does so [for static commands alone](bugs/a-static-command-sees-other-inode-numbers-after-a-move.md) |
| Write the walks anew, on our `stat` and `readdir` | Exact, but a second copy of the C library's rules for loops, links and descriptors |
| Translate the status that the C library hands out | Wrong if a move falls between its call and ours: `fts` describes a whole directory long before it returns the entries |
| **Let the C library walk, and ask again for each entry that it hands out** (built) | One more `stat` an entry, and none in a process that has nothing to translate |

`scandir` now lists with no filter and no order, and runs the program's two functions itself, on entries that are already translated. It lists again if a move came meanwhile.
`getdents64` cannot do that, since it has moved the directory's offset, so it then asks for each entry by name.

`nftw` gets a copy of the status, because the C library finds loops by its own.

## Two disks under one mount

FUSE gives a mount one device, so a file's disk is known only by how near its number is to that disk's anchor. A number of 64 bits that was far from both went to whichever was nearer, which is chance.
Only a disk with wide numbers can have such a one, so it now goes to that disk. Two wide disks under one mount still cannot be told apart.

## Not covered

- The order function of `fts_open`, and the fields `fts_dev` and `fts_ino`, by which the C library checks its own way back. They have the node's numbers.
- A `syscall` instruction in the program's own code.

"""Seeded calls in a temporary directory. As a program, it prints all that can be told of such directories."""

import hashlib
import os
import random
import shutil
import stat
import struct
import sys

NAMES = "abcdef"
ACCESS_LIST = struct.pack("<I" + "HHi" * 4, 2, 1, 6, -1, 4, 0, -1, 16, 4, -1, 32, 0, -1)


def paths(top):
    return sorted(os.path.join(at, name) for at, folders, files in os.walk(top) for name in folders + files)


def write(path, text, mode="w", time=1):
    """A time says nothing of the bytes, as after `cp -p`."""
    with open(path, mode) as file:
        file.write(text)
    os.utime(path, (time, time))


def begin(top):
    os.mkdir(f"{top}/work")
    for name in "collected", "edited", "untouched", "staged/first":
        write(f"{top}/{name}", name)


def end(top):
    os.makedirs(f"{top}/staged", exist_ok=True)
    write(f"{top}/staged/last", oct(os.stat(f"{top}/staged").st_mode))
    write(f"{top}/private", "filled")


def churn(top, seed):
    draw, work = random.Random(seed), f"{top}/work"
    for _ in range(40):
        modes = {path: os.lstat(path).st_mode for path in paths(work)}
        files = [path for path, mode in modes.items() if stat.S_ISREG(mode)]
        folder = draw.choice([work] + [path for path, mode in modes.items() if stat.S_ISDIR(mode)])
        name, text = f"{folder}/{draw.choice(NAMES)}", f"{draw.random():.6f}"
        file = draw.choice(files) if files else None
        calls = [lambda: os.chmod(folder, draw.choice([0o700, 0o750, 0o1777]))]
        if name not in modes:
            calls += [lambda: write(name, text)] * 3
            calls += [lambda: os.mkdir(name), lambda: os.symlink(text, name), lambda: os.mkfifo(name)]
            calls += [lambda: os.link(file, name), lambda: os.rename(file, name)] if file else []
            if folder != work and not os.path.lexists(folder + "x"):
                calls += [lambda: os.rename(folder, folder + "x")]
        elif stat.S_ISDIR(modes[name]):
            calls += [lambda: shutil.rmtree(name), lambda: (shutil.rmtree(name), write(name, text))]
            if not os.path.lexists(name + "x"):
                calls += [lambda: (os.rename(name, name + "x"), os.symlink(name[-1] + "x", name))]
        else:
            calls += [lambda: os.unlink(name), lambda: (os.unlink(name), os.mkdir(name))] * 2
        if file:
            calls += [
                lambda: write(file, text),
                lambda: write(file, text, "a", draw.randrange(1000)),
                lambda: (os.truncate(file, 3 << 20), write(file, text, "a")),
                lambda: os.chmod(file, draw.choice([0o600, 0o640, 0o755])),
                lambda: os.setxattr(file, "user.note", text.encode()),
                lambda: os.setxattr(file, "system.posix_acl_access", ACCESS_LIST),
            ]
        draw.choice(calls)()


def describe(top):
    first_names = {}
    for path in paths(top):
        if ".causeway-job-" in path:
            continue
        status, name = os.lstat(path), os.path.relpath(path, top)
        facts = [name, stat.filemode(status.st_mode), status.st_gid, first_names.setdefault(status.st_ino, name)]
        if stat.S_ISLNK(status.st_mode):
            facts.append(os.readlink(path))
        else:
            facts += [(key, os.getxattr(path, key).hex()) for key in sorted(os.listxattr(path))]
        if stat.S_ISREG(status.st_mode):
            has_holes = status.st_blocks * 512 < status.st_size
            facts += [status.st_nlink, status.st_mtime_ns, has_holes, hashlib.sha1(open(path, "rb").read()).hexdigest()]
        print(*facts)


if __name__ == "__main__":
    for top in sys.argv[1:]:
        describe(top)

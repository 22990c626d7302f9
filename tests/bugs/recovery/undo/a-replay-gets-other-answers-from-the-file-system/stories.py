"""What becomes of a job whose inputs change before it rolls back. Arguments choose rows by name."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

CAUSEWAY, LAB, PROGRAMS = (os.environ[name] for name in ("CAUSEWAY", "LAB", "PROGRAMS"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
NODES = ("home-1", "east-0")
PATIENCE_SECONDS = 120

# A cloud may answer from its caches for this long. No event tells of the end.
STALE_SECONDS = 1.5


@dataclass(frozen=True)
class Story:
    """`setup` and `change` are shell scripts. `prepare` and `use` are Python, in which `day` counts the uses."""

    setup: str
    use: str
    change: str
    results: str
    prepare: str = "pass"
    # The name that `run` must give. The job then stops, unless it may take a new snapshot first.
    culprit: str = ""
    takes_snapshot: bool = False
    feed: str = ""
    is_feed_set_later: bool = False


READ = 'put(open("forcing").read())'
FLAG = Story("", 'put("storm" if os.path.exists("STORM") else "calm")', "touch STORM", "calm storm", culprit="STORM")
TABLE = Story(
    "echo calm >$OWN/table; ln -s $OWN/table forcing", READ, "echo storm >$OWN/table", "calm storm", culprit="table"
)
NEWEST = 'put(open(max(glob.glob("forcing/*"), key=os.path.getmtime)).read())'
DAYS = "mkdir monday friday; echo monday >monday/f; echo friday >friday/f; ln -s monday latest"
TURN = "ln -sfn friday latest"
OPEN, PREAD = 'forcing = os.open("forcing", os.O_RDONLY)', "put(os.pread(forcing, 7, 0).decode())"
MONDAY, FRIDAY, BOTH = "echo monday >forcing", "echo friday >new; mv new forcing", "monday friday"
TAG = """python3 -c 'import os; os.setxattr("f", "user.a", b"1")'"""
OPEN_LOG = 'f = os.open("f", os.O_WRONLY | os.O_APPEND)'
BUILD = "echo 'int main() {{ puts(\"{}\"); }}' | cc -w -include stdio.h -x c - -o tool"
NETCDF = f"HDF5_USE_FILE_LOCKING=FALSE /usr/bin/python3 {PROGRAMS}/netcdf_feed.py"
NETCDF_OPEN = (
    'nc, file, wind, ref = ctypes.CDLL(open("library").read().strip()), ctypes.c_int(), ctypes.c_int(), ctypes.byref\n'
    'nc.nc_open(b"forcing.nc", 0, ref(file))'
)
NETCDF_USE = (
    "while nc.nc_get_var1_int(file, 0, ref(ctypes.c_size_t(day - 1)), ref(wind)):\n"
    ' nc.nc_close(file); nc.nc_open(b"forcing.nc", 0, ref(file))\n'
    "put(wind.value)"
)
WAITS = Story(
    "mkdir forcing; echo monday >forcing/1_v1",
    'while not (found := glob.glob(f"forcing/{day}_*")): time.sleep(0.1)\n'
    'os.system("ls -l forcing >/dev/null"); put(open(found[0]).read())',
    "echo friday >new; mv new forcing/2_v1",
    BOTH,
    feed="forcing",
)

STORIES = {
    # An answer has changed, and no snapshot has followed.
    "flag": FLAG,
    "passing-flag": replace(
        FLAG, use=FLAG.use + '; day == 2 and os.remove("STORM")', prepare='os.path.exists("STORM")'
    ),
    "table-outside": TABLE,
    "replaced": Story(MONDAY, READ, FRIDAY, BOTH, culprit="forcing"),
    "watched-time": Story(
        MONDAY + "; touch -d yesterday forcing",
        'if seen != (seen := os.path.getmtime("forcing")): value = open("forcing").read()\nput(value)',
        "echo friday >forcing",
        BOTH,
        'seen, value = os.path.getmtime("forcing"), open("forcing").read()',
        "forcing",
    ),
    "resolved-link": Story(DAYS, 'put(open(os.path.realpath("latest/f")).read())', TURN, BOTH, culprit="latest"),
    "entered-link": Story(DAYS, 'os.system("cd latest && cat f >>../results")', TURN, BOTH, culprit="latest"),
    "rebuilt-command": Story(
        BUILD.format("old"), 'os.system("./tool >>results")', BUILD.format("new"), "old new", culprit="tool"
    ),
    "newest": Story(
        "mkdir forcing; echo jan >forcing/jan; touch -d '1 jan 2020' forcing/jan",
        NEWEST,
        # As tar does, it sets the directory's time back too.
        "touch -r forcing $OWN; echo feb >forcing/feb; touch -d '1 feb 2020' forcing/feb; touch -r $OWN forcing",
        "jan feb",
        culprit="feb",
    ),
    "inbox": Story(
        "mkdir inbox done",
        'for it in os.listdir("inbox"): put(f"{day}:" + open("inbox/" + it).read()); os.rename("inbox/" + it, "done/x")',
        "echo storm >inbox/buoy",
        "2:storm",
        culprit="buoy",
    ),
    "numbered-by-listing": Story(
        "mkdir out; touch out/2020-12 out/2021-01",
        'put(last := max(os.listdir("out"))); open(f"out/2021-0{int(last[-1]) + 1}", "w").close()',
        "mv out/2021-01 $OWN",
        "2021-01 2021-02",
        culprit="2021-01",
    ),
    "open": Story("yes monday | head -c 3M >forcing", PREAD, "echo friday 1<>forcing", BOTH, OPEN, "forcing"),
    "mapped": Story(
        MONDAY,
        "put(forcing[:].decode())",
        "echo friday 1<>forcing",
        BOTH,
        'forcing = mmap.mmap(os.open("forcing", os.O_RDONLY), 7, prot=mmap.PROT_READ)',
        "forcing",
    ),
    "appended": Story(
        "echo calm >forcing",
        'for it in forcing.read().split(): put(f"{day}:{it}")',
        "echo storm >>forcing",
        "1:calm 2:storm",
        'forcing = open("forcing")',
        "forcing",
    ),
    "imported": Story(
        "echo monday >forcing.1",
        'import json; put(open(f"forcing.{day}").read())',
        "echo friday >forcing.2",
        BOTH,
        culprit="forcing.2",
    ),
    "measured": Story(
        "ln -s me@login .#notes", 'os.system("du -s . >/dev/null"); put(day)', "rm .#notes", "1 2", culprit=".#notes"
    ),
    "attribute": Story("touch f", 'put(len(os.listxattr("f")))', TAG, "0 1", culprit="f"),
    "attribute-of-directory": Story("mkdir f", 'put(len(os.listxattr("f")))', TAG, "0 1", culprit="f"),
    "attribute-of-open-file": Story("touch f", "put(len(os.listxattr(f)))", TAG, "0 1", OPEN_LOG, "f"),
    "write-only-size": Story("echo a >f", "put(os.fstat(f).st_size)", "echo b >>f", "2 4", OPEN_LOG, "f"),
    "write-only-end": Story("echo a >f", "put(os.lseek(f, 0, os.SEEK_END))", "echo b >>f", "2 4", OPEN_LOG, "f"),
    "time-of-open-file": Story(
        "touch -d @100 f",
        'with open("f") as f: put(os.fstat(f.fileno()).st_mtime)',
        "touch -d @200 f",
        "100.0 200.0",
        culprit="f",
    ),
    "same-size-and-time": Story(
        "yes a | head -c 3M >f; ln f $OWN/link; yes b | head -c 3M >$OWN/f; touch -r f $OWN/f",
        'put(open("f").read(1))',
        "cp -p $OWN/f f",
        "a b",
        culprit="f",
    ),
    "renamed-directory": Story(
        "mkdir in; echo a >in/f",
        'day == 1 and os.rename("in", "mine"); put(open("mine/f").read())',
        "echo b >mine/f",
        "a b",
        culprit="f",
    ),
    # A new snapshot follows by itself.
    "old-flag": replace(FLAG, takes_snapshot=True),
    "old-table-outside": replace(TABLE, takes_snapshot=True),
    # The user has named the feed.
    "fed-files": WAITS,
    "fed-files-set-later": replace(WAITS, is_feed_set_later=True),
    "fed-huge-file": Story(
        "echo monday >forcing; truncate -s 65M forcing; echo monday >>forcing",
        "put(forcing.readline())",
        "echo friday >>forcing",
        BOTH,
        'forcing = open("forcing"); forcing.seek(65 << 20)',
        feed="forcing",
    ),
    "fed-netcdf-4": Story(
        f"{NETCDF} 0 0x1000 >library", NETCDF_USE, f"{NETCDF} 1 0x1000", "10 11", NETCDF_OPEN, feed="forcing.nc"
    ),
    "fed-netcdf-3": Story(
        f"{NETCDF} 0 0 >library",
        "while nc.nc_sync(file) or nc.nc_get_var1_int(file, 0, ref(ctypes.c_size_t(day - 1)), ref(wind)):\n"
        " time.sleep(0.1)\nput(wind.value)",
        f"{NETCDF} 1 0",
        "10 11",
        NETCDF_OPEN.replace(", 0, ", ", 0x800, "),  # NC_SHARE
        feed="forcing.nc",
    ),
    # The ordinary day needs no option.
    "new-file-by-name": Story(
        "echo monday >forcing.1", 'put(open(f"forcing.{day}").read())', "echo friday >forcing.2", BOTH
    ),
    "archived-output": Story(
        "mkdir out; echo 0 >out/0",
        'os.path.exists("STOP"); os.makedirs("out", exist_ok=True); os.path.exists(f"out/{day}")\n'
        'open(f"out/{day}", "w").write("day"); open("restart.new", "w").close(); os.rename("restart.new", "restart")\n'
        "put(day)",
        "gzip out/0 out/1",
        "1 2",
        'open("out/0").read()',
    ),
    "touched-open-input": Story(MONDAY, PREAD, "touch forcing", "monday monday", OPEN),
}


def wait_for(what: str, is_there: Callable[[], bool]) -> None:
    end = time.monotonic() + PATIENCE_SECONDS
    while not is_there():
        if time.monotonic() > end:
            raise TimeoutError(f"no {what}")
        time.sleep(0.1)


def lab(command: str, *arguments: str) -> list[str]:
    return [CAUSEWAY, "lab", command, LAB, *arguments]


class Job:
    def __init__(self, title: str, node: str) -> None:
        self.story, self.node, self.name, self.steps = STORIES[title], node, f"{title}-{node}", 0
        self.directory, self.own = (Path(os.environ[top], self.name) for top in ("JOB", "OUTSIDE"))
        self.log = self.own.with_suffix(".log")

    def shell(self, script: str) -> None:
        environment = os.environ | {"OWN": str(self.own)}
        subprocess.run(["bash", "-ec", script], cwd=self.directory, env=environment, check=True, stdout=subprocess.PIPE)

    def causeway(self, command: str, *arguments: str) -> str:
        words = lab("exec", "home-login", "--", CAUSEWAY, command, self.name, *arguments)
        return subprocess.run(words, cwd=self.directory, check=True, stdout=subprocess.PIPE, text=True).stdout

    def has_said(self, *pieces: str) -> bool:
        return any(all(piece in line for piece in pieces) for line in self.log.read_text().splitlines())

    def step(self, statement: str) -> None:
        assert self.run.stdin
        self.steps += 1
        print(statement.replace("\n", "\\N"), file=self.run.stdin, flush=True)
        wait_for(f"step {self.steps} of {self.name}", lambda: self.has_said(f"step {self.steps} done"))

    def safe_snapshot(self) -> str:
        status = json.loads(self.causeway("status", "--json"))
        return str(status["jobs"][0]["snapshots"]["safe"])

    def play(self) -> None:
        story = self.story
        self.directory.mkdir()
        self.own.mkdir()
        shutil.copy(Path(PROGRAMS, "statements.py"), self.directory)
        self.shell(story.setup)
        feed = ["--feed", story.feed] if story.feed else []
        options = ["--name", self.name, "--snapshots", "3600", "--hosts", f"{NODES[0]},home-0,home-2"]
        options += [] if story.is_feed_set_later else feed
        words = lab("exec", "home-login", "--", CAUSEWAY, "run", *options, "-n1", "/usr/bin/python3", "statements.py")
        with self.log.open("w") as log:
            self.run = subprocess.Popen(
                words, cwd=self.directory, stdin=subprocess.PIPE, stdout=log, stderr=log, text=True
            )
        self.step('import glob; day = 0; put = lambda it: print(it, file=open("results", "a"), flush=True)')
        self.step(story.prepare)
        if self.node != NODES[0]:
            self.causeway("move", f"0:{self.node}")
        self.causeway("snapshot")
        first_snapshot = self.safe_snapshot()
        # No snapshot can be taken while a rank has a file of its node's own open.
        self.step("hindrance = " + ("None" if story.takes_snapshot else 'open("/proc/version")'))
        self.step("day += 1\n" + story.use)
        self.shell(story.change)
        time.sleep(STALE_SECONDS)
        self.step("day += 1\n" + story.use)
        if story.is_feed_set_later:
            self.causeway("set", *feed)
        if story.culprit:
            wait_for(f"warning for {self.name}", lambda: self.has_said("warning", f"/{story.culprit} ", "--feed"))
        if story.takes_snapshot:
            wait_for(f"new snapshot of {self.name}", lambda: self.safe_snapshot() != first_snapshot)

    def is_right(self) -> bool:
        story = self.story
        if not IS_CONTROL:
            wait_for(f"rollback of {self.name}", lambda: self.has_said("runs again") or self.run.poll() is not None)
        self.run.communicate("hindrance and hindrance.close()\n", timeout=PATIENCE_SECONDS)
        results = " ".join((self.directory / "results").read_text().split())
        if story.culprit and not story.takes_snapshot and not IS_CONTROL:
            has_ended_well = self.run.returncode != 0 and self.has_said("cannot roll back", f"/{story.culprit} ")
            has_ended_well = has_ended_well and "cannot roll back" in self.causeway("status")
        else:
            has_ended_well = self.run.returncode == 0
        is_needless = not story.culprit and not story.is_feed_set_later and self.has_said("--feed")
        if has_ended_well and results == story.results and not is_needless:
            return True
        print(f"{self.name}: status {self.run.returncode}, and results {results!r}\n{self.log.read_text()}")
        return False


def main() -> int:
    jobs = [Job(title, node) for title in sys.argv[1:] or STORIES for node in NODES]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(Job.play, jobs))
        for node in () if IS_CONTROL else NODES:
            subprocess.run(lab("kill", node), check=True, stdout=subprocess.DEVNULL)
        return 0 if all(list(pool.map(Job.is_right, jobs))) else 1


if __name__ == "__main__":
    sys.exit(main())

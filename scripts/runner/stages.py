"""Every task but the Rust tests, which only the build can list."""

import re
from dataclasses import replace
from pathlib import Path

import bugs
import rust
from tasks import ROOT, TARGET, Kind, Task

BUILD = "build"
LIMIT_SECONDS = 5400
# Each script of tests/site, with the releases that it upgrades from.
UPGRADES = {"upgrade": ["6ecf0dcb", "4d4e689"], "upgrade-kept": ["6ecf0dcb"]}
WAYS_TO_INSTALL = ["packages", "cargo"]
# Three emulated machines, with two processors each.
EMULATED_CORES = 6


def release_path(commit: str) -> str:
    return str(TARGET / "releases" / commit / "causeway")


def all_tasks(causeway: Path, scratch: Path, cores: int) -> list[Task]:
    """`causeway` is where the binary will be after the build, and `scratch` a folder outside the checkout."""
    half, quarter = max(1, cores // 2), max(1, cores // 4)

    def beside(name: str, *command: str | Path, needs: tuple[str, ...] = (), share: int = quarter) -> Task:
        """A build that tests may run beside. Priorities do not count under a quota, so its cores are limited too."""
        limits = {"CARGO_BUILD_JOBS": str(share), "TEST_CORES": str(share)}
        niced = ["nice", "-n", "19", *command]
        return Task(name, Kind.BUILD, niced, LIMIT_SECONDS, ROOT, limits, needs, cores_min=share / 2)

    tasks = [Task(BUILD, Kind.BUILD, rust.BUILD, LIMIT_SECONDS, environment={"CARGO_BUILD_JOBS": str(cores)})]
    for way in WAYS_TO_INSTALL:
        # The gate's longest chain is the packages' build and their demo.
        share = half if way == "packages" else quarter
        tasks.append(beside(f"install/{way}", "tests/site/install", way, scratch / way, share=share))
        # The demo binds its nodes to cores and compares their speeds.
        demo = Task(f"demo/{way}", Kind.LAB, [scratch / way / "source/scripts/demo"], rust.LIMIT_SECONDS, scratch)
        installed = {"CAUSEWAY": str(scratch / way / "causeway")}
        tasks.append(replace(demo, environment=installed, needs=[f"install/{way}"], runs_alone=True))

    pbs = Task("pbs", Kind.LAB, [ROOT / "tests/site/pbs"], rust.LIMIT_SECONDS, needs=[BUILD], is_isolated=True)
    tests = [*upgrades(causeway), *scripts(causeway), replace(pbs, environment={"CAUSEWAY": str(causeway)})]
    releases = sorted({need for test in tests for need in test.needs} - {BUILD})
    tasks += [beside(name, "scripts/build-release", name.removeprefix("release/")) for name in releases]

    built = {"CAUSEWAY": str(causeway)}
    outside = ["tests/outside/run", "--quick", "--causeway", str(causeway), "--jobs", str(quarter)]
    return [
        *tasks,
        beside("lint/shell", "scripts/lint", "shell"),
        beside("lint/python", "scripts/lint", "python"),
        beside("lint/markdown", "scripts/lint", "markdown"),
        # These two would only wait for the build's lock.
        beside("lint/rust", "scripts/lint", "rust", needs=(BUILD,)),
        beside("crates/documentation", "cargo", "test", "--workspace", "--doc", "--locked", needs=(BUILD,)),
        Task("runner", Kind.PLAIN, ["python3", "-B", "scripts/runner/tests.py"], rust.LIMIT_SECONDS),
        Task("tutorial", Kind.LAB, [ROOT / "tests/site/tutorial"], rust.LIMIT_SECONDS, environment=built, needs=[BUILD]),
        beside("install/moto", "tests/site/aws", "--install"),
        Task("aws", Kind.LAB, [ROOT / "tests/site/aws"], rust.LIMIT_SECONDS, environment=built, needs=[BUILD, "install/moto"]),
        Task("outside", Kind.LAB, outside, LIMIT_SECONDS, needs=[BUILD]),
        *tests,
    ]


def upgrades(causeway: Path) -> list[Task]:
    return [
        Task(
            f"{script}/{commit}",
            Kind.LAB,
            [ROOT / "tests/site" / script],
            rust.LIMIT_SECONDS,
            environment={"CAUSEWAY": str(causeway), "OLD": release_path(commit)},
            needs=[BUILD, f"release/{commit}"],
            is_isolated=True,
        )
        for script, commits in UPGRADES.items()
        for commit in commits
    ]


def scripts(causeway: Path) -> list[Task]:
    """Gives each bug's script the earlier releases and the cores that apart.tsv asks for. It fetches all else itself."""
    apart, tasks = bugs.apart(), []
    for task in bugs.scripts(causeway):
        wish = apart.get(Path(task.name).name, "")
        releases = {key: commit for commit, key in re.findall(r"([0-9a-f]{7,}), named by \$(\w+)", wish)}
        cores = EMULATED_CORES if "emulated machines" in wish else 0
        environment = {**task.environment, **{key: release_path(commit) for key, commit in releases.items()}}
        needs = [BUILD, *(f"release/{commit}" for commit in releases.values())]
        tasks.append(replace(task, environment=environment, needs=needs, cores_min=cores))
    return tasks

"""The tests that cargo builds, as tasks: each runs in a process of its own."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from tasks import ROOT, Kind, Task

BUILD = ["cargo", "test", "--workspace", "--locked", "--no-run", "--message-format=json-render-diagnostics"]
LIMIT_SECONDS = 960
# An emulated machine is slow enough by itself, and must still keep the product's deadlines.
ALONE = ("recovery::kernels::", "recovery::verbs::ranks_use_verbs")


def tests(build_output: Path, copies: Path) -> Iterator[Task]:
    """Lists what `BUILD` has made.

    `causeway` and the lab tests, which look for it beside their folder, are put in `copies`. So a later build changes
    nothing under a run, and the jobs and scripts that copy the binary copy none of its line tables.
    """
    (copies / "deps").mkdir(parents=True)
    lines = build_output.read_text(errors="replace").splitlines()
    for artifact in (json.loads(line) for line in lines if line.startswith('{"reason":"compiler-artifact"')):
        if not artifact["executable"]:
            continue
        program, target = Path(artifact["executable"]), artifact["target"]
        package = Path(artifact["manifest_path"]).parent
        if not artifact["profile"]["test"]:
            if target["name"] == "causeway":
                subprocess.run(["objcopy", "--strip-debug", program, copies / "causeway"], check=True)
            continue
        is_integration = target["kind"] == ["test"]
        if package == ROOT and is_integration:
            os.link(program, copies / "deps" / program.name)
            program, kind, prefix = copies / "deps" / program.name, Kind.LAB, target["name"]
        else:
            kind, prefix = Kind.PLAIN, f"crates/{package.name}" + (f"/{target['name']}" if is_integration else "")
        ignored = set(listed(program, "--ignored"))
        for test in listed(program):
            name = f"{prefix}::{test}"
            command = [str(program), "--exact", test, "--include-ignored", "--nocapture"]
            yield Task(
                name, kind, command, LIMIT_SECONDS, package, runs_alone=name.startswith(ALONE), is_ignored=test in ignored
            )


def listed(program: Path, *options: str) -> list[str]:
    lines = subprocess.check_output([program, "--list", "--format=terse", *options], text=True).splitlines()
    return [line.removesuffix(": test") for line in lines if line.endswith(": test")]

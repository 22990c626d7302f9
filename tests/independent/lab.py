"""A lab, reached only through the commands in its manual."""

import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

DOMAINS = ["home", "east", "west"]
REGISTRARS = [f"home-registrar-{number}" for number in range(3)]

# Exit statuses of a resize command. One that was killed has none.
DONE, ERROR, REFUSED, PENDING, KILLED = 0, 1, 3, 4, None
# That of `run`, if its job can be resumed.
KEPT = 75

# How long any wait may take before it counts as a hang. It is no claim about speed.
PATIENCE_SECONDS = 120


class Hang(Exception):
    pass


def eventually(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise Hang(f"gave up waiting until {what}")
        time.sleep(0.05)


def relays(domain: str) -> list[str]:
    return [f"{domain}-relay-{number}" for number in range(3)]


class Lab:
    def __init__(self, causeway: Path, root: Path, nodes_each: int, options: list[str], has_defaults: bool) -> None:
        self.causeway, self.folder, self.work = causeway, root / "lab", root / "work"
        self.nodes_each, self.has_defaults = nodes_each, has_defaults
        self.has_private_files = "--private-files" in options
        self.work.mkdir()
        self.environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"}
        if not has_defaults:
            self.environment["CAUSEWAY_OUTPUT"] = "live"
        domains = [word for domain in DOMAINS for word in ("--domain", f"{domain}:{nodes_each}")]
        self.nodes = [f"{domain}-{number}" for domain in DOMAINS for number in range(nodes_each)]
        # `--causeway` may name a release from before snapshots or feeds.
        usage = subprocess.check_output([causeway, "run", "--help"])
        self.has_snapshots, self.has_feeds = b"--snapshots" in usage, b"--feed" in usage and not has_defaults
        self.control("up", *domains, "--owner", str(os.getpid()), *options)

    def _line(self, action: str, *words: str) -> list[str]:
        return [str(self.causeway), "lab", action, str(self.folder), *words]

    def control(self, action: str, *words: str) -> str:
        line = self._line(action, *words)
        done = subprocess.run(line, cwd=self.work, env=self.environment, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"lab {action} {' '.join(words)}: {done.stderr}")
        return done.stdout

    def start(self, *words: str, folder: Path | None = None, **streams: Any) -> subprocess.Popen[bytes]:
        """Starts `causeway WORDS` on the login host."""
        line = self._line("exec", "home-login", "--", str(self.causeway), *words)
        return subprocess.Popen(line, cwd=folder or self.work, env=self.environment, **streams)

    def ask(self, *words: str, kill_after: float | None = None) -> tuple[int | None, Any, str]:
        """Runs `causeway --json WORDS`, and gives its exit status unless it was killed, its answer and its errors."""
        command = self.start("--json", *words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            output, errors = command.communicate(timeout=kill_after or PATIENCE_SECONDS)
        except subprocess.TimeoutExpired:
            command.kill()
            command.communicate()
            if kill_after:
                return None, None, ""
            raise Hang(f"{' '.join(words)} never returned") from None
        return command.returncode, json.loads(output or "null"), errors.decode()

    def wait_until_ready(self) -> None:
        try:
            self.control("exec", "home-login", "--", str(self.causeway), "lab", "await", str(self.folder))
        except RuntimeError as error:
            raise Hang(str(error)) from None

    def _hosts(self) -> list[dict[str, Any]]:
        return list(json.loads(self.control("status", "--json"))["hosts"])

    def crashed(self) -> list[str]:
        """The daemons that do not run, or have panicked."""
        logs = [log.name for log in (self.folder / "logs").iterdir() if b"panicked" in log.read_bytes()]
        return logs + [str(host) for host in self._hosts() if host["state"] not in ("running", "no daemon")]

    def threads(self) -> dict[str, str]:
        """What each node's threads are doing, for whoever looks into a hang."""
        listing = ["ps", "-eLo", "pid,ppid,stat,wchan:24,comm,cputime"]
        return {node: self.control("exec", node, "--", *listing) for node in self.nodes}

    def signal_clients(self, node: str, signal: str, count: int) -> None:
        """A host's `/proc` shows only its own processes, and its shell can reach no others."""
        found = f"$(grep -lsx client /proc/[0-9]*/comm | shuf -n {count} | cut -d/ -f3)"
        self.control("exec", node, "--", "sh", "-c", f"kill -{signal} {found} 2>/dev/null; true")

    def has_clients(self, node: str) -> bool:
        """If the node is killed meanwhile, so is the question, and then it has none."""
        line = self._line("exec", node, "--", "sh", "-c", "grep -qsx client /proc/[0-9]*/comm")
        return subprocess.run(line, capture_output=True).returncode == 0

    def processes(self) -> dict[str, int]:
        """What each node runs besides its agent."""
        return {host["name"]: host["processes"] - 1 for host in self._hosts() if host["name"] in self.nodes}

    def neighbours(self, node: str) -> list[str]:
        """The addresses of its domain's relays, and of the next node."""
        number = (int(node.split("-")[1]) + 1) % self.nodes_each
        return [f"10.0.0.{10 + relay}" for relay in range(3)] + [f"10.0.1.{1 + number}"]

    def unplug(self, host: str, peers: str = "0.0.0.0/0") -> None:
        chains = " ".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; ip {end} {peers} meta l4proto {{ tcp, udp }} drop; }};"
            for hook, end in (("input", "saddr"), ("output", "daddr"))
        )
        self.control("exec", host, "--", "nft", f"table ip unplugged {{ {chains} }}")

    def plug(self, host: str) -> None:
        self.control("exec", host, "--", "nft", "delete table ip unplugged")

"""A listed host's daemon and firewall, on the machine that runs this."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from lib.causeway_lab import CAUSEWAY, Site
from lib.host_list import Host

RELAY_PORT = 7400
STATE = Path("/var/tmp/causeway-bench")
FIREWALL, CABLE = "causeway_bench", "causeway_bench_cable"
# A daemon's keepers and mounts outlive it, and inherit this variable.
MARKER = "BENCH_DAEMON"


def is_here(host: Host) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((host.address, 0))
        except OSError:
            return False
    return True


def set_table(name: str, hosts: Iterable[Host] = (), chains: str = "") -> None:
    """Replaces a table of nftables. Its rules know the hosts as `@listed`, and with no rules it is deleted."""
    rules = f"table inet {name}\ndelete table inet {name}\n"
    if chains:
        addresses = ", ".join({socket.gethostbyname(host.address) for host in hosts})
        rules += f"table inet {name} {{\nset listed {{ type ipv4_addr; elements = {{ {addresses} }} }}\n{chains}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def close_firewall(hosts: list[Host], here: list[Host]) -> None:
    """Of all that other domains send, admits only what goes to the relay port, and answers."""
    relay = any(host.role == "relay" for host in here)
    chain = f"""chain input {{
        type filter hook input priority 0
        {"ct state established,related accept" if relay else ""}
        {f"meta l4proto {{ tcp, udp }} th dport {RELAY_PORT} accept" if relay else ""}
        ip saddr @listed counter drop
    }}"""
    set_table(FIREWALL, (host for host in hosts if host.domain != here[0].domain), chain)


def cut_cable(hosts: list[Host]) -> None:
    """The other hosts hear nothing more from this one, not even a reset."""
    ways = [("input", "saddr"), ("output", "daddr")]
    chains = (f"chain {hook} {{ type filter hook {hook} priority -1; ip {end} @listed drop; }}" for hook, end in ways)
    set_table(CABLE, hosts, "\n".join(chains))


@dataclass
class Daemon:
    host: Host
    directory: Path
    state: Path
    logs: Path

    def start(self, life: int = 0) -> None:
        """A later life is a new machine to the cluster, with a name of its own."""
        if self.process():
            return
        name = self.host.name + f"-life-{life}" * bool(life)
        command = [CAUSEWAY, self.host.role, "--cluster", str(self.directory / "cluster.toml"), "--domain", self.host.domain]
        command += ["--name", name, "--state", str(self.disk)]
        with open(self.logs / f"{self.host.name}.log", "a", encoding="utf-8") as log:
            environment = os.environ | {MARKER: str(self.disk)}
            daemon = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, start_new_session=True)
        (self.state / f"{self.host.name}.pid").write_text(str(daemon.pid))

    @property
    def disk(self) -> Path:
        return self.state / self.host.name

    def process(self) -> Path | None:
        """The folder in /proc of the daemon that `start` started, if it still runs."""
        with contextlib.suppress(OSError):
            process = Path("/proc", (self.state / f"{self.host.name}.pid").read_text())
            return process if self._owns(process) else None
        return None

    def _owns(self, process: Path) -> bool:
        return f"{MARKER}={self.disk}".encode() in (process / "environ").read_bytes().split(b"\0")

    def _family(self) -> Iterator[int]:
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if self._owns(process):
                    yield int(process.name)

    def signal(self, number: int) -> None:
        """Reaches the daemon, its keepers and its mounts. A killed keeper takes its rank with it."""
        for pid in list(self._family()):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self) -> None:
        while any(self._family()):
            self.signal(signal.SIGKILL)

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.disk, ignore_errors=True)


class Login(Site):
    """The machine that gives the commands. If it is also one of home's relays, that relay is the one to die."""

    def __init__(self, directory: Path, state: Path, daemons: list[Daemon]) -> None:
        super().__init__(state / "work")
        shutil.copytree(directory / "programs", self.work, dirs_exist_ok=True)
        os.environ["CAUSEWAY_CLUSTER"] = str(directory / "cluster.toml")
        self.relay = next((daemon for daemon in daemons if daemon.host.role == "relay"), None)

    def strike(self) -> None:
        """A stopped relay resets no connection, like one that has lost its power."""
        assert self.relay, "the login machine is no relay"
        self.relay.signal(signal.SIGSTOP)

    def mend(self) -> None:
        if self.relay:
            self.relay.kill()
            self.relay.start()

"""The file that lists separate machines, with a line `ADDRESS DOMAIN ROLE` for each."""

import sys
from pathlib import Path
from typing import NamedTuple

DOMAINS = ["home", "east", "west"]
ROLES = ["agent", "relay", "registrar", "login"]


class Host(NamedTuple):
    address: str
    domain: str
    role: str
    name: str


def read_hosts(file: Path) -> list[Host]:
    hosts: list[Host] = []
    for number, line in enumerate(file.read_text(encoding="utf-8-sig").splitlines(), 1):
        words = line.partition("#")[0].split()
        if not words:
            continue
        if len(words) != 3 or words[1] not in DOMAINS or words[2] not in ROLES:
            sys.exit(f"{file}:{number}: expected ADDRESS {'|'.join(DOMAINS)} {'|'.join(ROLES)}")
        address, domain, role = words
        index = sum((host.domain, host.role) == (domain, role) for host in hosts)
        hosts.append(Host(address, domain, role, f"{domain}-{index}" if role == "agent" else f"{domain}-{role}-{index}"))
    return hosts

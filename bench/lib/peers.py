"""Installs and launches the peers, MPICH 5 and Open MPI 5 from conda-forge, on an open lab."""

import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

PEERS = ["mpich", "mpich-tuned", "openmpi", "openmpi-tuned"]
COMPILERS = {"MPICH_CC": "gcc", "OMPI_CC": "gcc", "MPICH_FC": "gfortran", "OMPI_FC": "gfortran"}
KB = 1 << 10
# Their own `--bind-to core` counts from the machine's first core, even if that is not the node's.
PIN = """import os, sys
cores = sorted(os.sched_getaffinity(0))
rank = int(os.environ.get("OMPI_COMM_WORLD_RANK") or os.environ["PMI_RANK"])
os.sched_setaffinity(0, [cores[rank % len(cores)]])
os.execvp(sys.argv[1], sys.argv[1:])"""


def install(peers: Path, name: str) -> Path:
    prefix = peers / name
    if not (prefix / "bin/mpiexec").exists():
        packages = [f"{name}=5", "mpi4py", "numpy", "python=3.12"]
        subprocess.run(["micromamba", "create", "-qyp", prefix, "-c", "conda-forge", *packages], check=True, stdout=sys.stderr)
    return prefix


def tuning(library: str, one_node: bool, ranks: int) -> dict[str, object]:
    """Documented settings for the fewest rounds over slow links, and for pinned ranks on one node."""
    if library == "mpich-tuned" and not one_node:
        choices = {
            "DEVICE_COLLECTIVES": "none",
            "ALLREDUCE_INTRA_ALGORITHM": "recexch",
            "ALLREDUCE_RECEXCH_KVAL": ranks,
            "BARRIER_INTRA_ALGORITHM": "k_dissemination",
            "BARRIER_DISSEM_KVAL": ranks,
            "ALLGATHER_INTRA_ALGORITHM": "k_brucks",
            "ALLGATHER_BRUCKS_KVAL": ranks,
            "ALLTOALL_INTRA_ALGORITHM": "scattered",
        }
        eager = {"FI_OFI_RXM_EAGER_LIMIT": 128 * KB, "FI_OFI_RXM_BUFFER_SIZE": 128 * KB}
        return {f"MPIR_CVAR_{name}": value for name, value in choices.items()} | eager
    if library == "openmpi-tuned" and not one_node:
        choices = {
            "btl_tcp_eager_limit": 128 * KB,
            "coll_han_priority": 0,
            "coll_tuned_use_dynamic_rules": 1,
            "coll_tuned_allreduce_algorithm": "recursive_doubling",
            "coll_tuned_barrier_algorithm": "linear",
            "coll_tuned_allgather_algorithm": "linear",
            "coll_tuned_alltoall_algorithm": "linear",
        }
        return {f"OMPI_MCA_{name}": value for name, value in choices.items()}
    return {}


def mpiexec(library: str, prefix: Path, hosts: Sequence[str], scratch: Path) -> list[str]:
    """The words that start a rank on each of `hosts`, in order."""
    one_node = len(set(hosts)) == 1
    # The lab's nodes share one kernel, so each peer is told to use TCP between them.
    settings = {"MPIR_CVAR_CH4_NETMOD": "ofi", "FI_PROVIDER": "tcp", "OMPI_MCA_pml": "ob1"}
    settings["OMPI_MCA_btl"] = "tcp,sm,self"
    settings["PMIX_MCA_gds"] = "hash"  # They share /tmp too, where its other store keeps files.
    words = ["env", *(f"{name}={value}" for name, value in (settings | tuning(library, one_node, len(hosts))).items())]
    pin = [sys.executable, "-c", PIN] if library.endswith("tuned") and one_node else []
    words += [str(prefix / "bin/mpiexec"), "--bind-to", "none", "-n", str(len(hosts))]
    if library.startswith("mpich"):
        return [*words, "-hosts", ",".join(hosts), *pin]
    # Its daemons name their folders by process id, which repeats from one lab node to the next.
    daemon = scratch / "start-daemon"
    daemon.write_text(f'#!/bin/sh\nTMPDIR=$(mktemp -d -p "{scratch}") exec "{prefix}/bin/prted" "$@"\n')
    daemon.chmod(0o755)
    words += ["--prtemca", "prte_launch_agent", str(daemon)]
    return [*words, "--allow-run-as-root", "--prtemca", "plm_ssh_no_tree_spawn", "1", "--host", ",".join(hosts), *pin]

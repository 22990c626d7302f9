//! The library's symbols, and programs outside a cluster.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use causeway_embedded_library::{ProgramError, check, install};
use causeway_harness::{Process, compile_with, example};

use crate::program;

pub const STOCK: &str = "/usr/lib/x86_64-linux-gnu";

pub fn symbols(file: &Path, which: &str) -> BTreeSet<String> {
    let mut nm = Command::new("nm");
    nm.args(["--dynamic", "--format=just-symbols", which]).arg(file);
    Process::start(nm).wait().succeeded().stdout.lines().map(Into::into).collect()
}

#[test]
fn every_symbol_of_stock_mpich_and_all_that_its_bindings_need_exists() {
    let folder = tempfile::tempdir().unwrap();
    let ours = symbols(&install(folder.path()).unwrap().library(), "--defined-only");
    let stock = |name: &str, which| symbols(&Path::new(STOCK).join(name), which);
    let public = stock("libmpich.so.12", "--defined-only").into_iter().filter(|name| {
        ["MPI_", "MPIX_", "PMPI_", "PMPIX_"].iter().any(|prefix| name.starts_with(prefix))
    });
    let bindings =
        ["libmpichfort.so.12", "libmpichcxx.so.12"].map(|name| stock(name, "--undefined-only"));
    let wanted: Vec<_> =
        public.chain(bindings.into_iter().flatten().filter(|name| name.contains("MPI"))).collect();
    assert!(wanted.len() > 1200);
    let missing: BTreeSet<_> = wanted.iter().filter(|name| !ours.contains(*name)).collect();
    assert!(missing.is_empty(), "{missing:?}");
}

#[test]
fn a_program_runs_as_one_rank_with_no_cluster_and_the_header_works_on_stock_mpich() {
    let folder = tempfile::tempdir().unwrap();
    for environment in [install(folder.path()).unwrap().environment(|_| None), Vec::new()] {
        let mut grid = Command::new(example("grid").0);
        grid.args(["--steps", "5"]).envs(environment);
        Process::start(grid).wait().succeeded().said("grid: ok steps 5 ranks 1");
    }
}

#[test]
fn a_programs_missing_calls_are_listed() {
    let report = check(&program("semantics.c").0).unwrap();
    assert_eq!(Vec::from_iter(report.missing_calls), ["MPIX_Comm_revoke"]);
    let report = check(&program("bindings.f90").0).unwrap();
    assert!(report.calls.contains("MPI_Sendrecv") && report.missing_calls.is_empty(), "{report:?}");
}

#[test]
fn programs_of_another_kind_are_told_apart() {
    let foreign =
        |flag| check(&compile_with("tests/mpi/programs/foreign.c", &[flag, "-rdynamic"]).0);
    assert!(matches!(foreign("-DOPEN_MPI"), Err(ProgramError::OpenMpi(_))));
    assert!(matches!(foreign("-DLINKED_IN"), Err(ProgramError::Static(_))));
}

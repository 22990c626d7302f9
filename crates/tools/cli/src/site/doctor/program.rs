//! What a program's file says about running it and moving it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use super::{Findings, Verdict};

/// What stops a move while a rank has it, and the imports that can make it.
const OBSTACLES: [(&str, &[&str]); 3] = [
    ("a connection", &["socket", "accept", "accept4"]),
    ("a message queue", &["msgget", "mq_open"]),
    ("a device", &["cuInit", "cudaMalloc", "hipMalloc", "clCreateContext", "ibv_open_device"]),
];

pub fn examine(name: &Path, findings: &mut Findings) {
    let report = match causeway_embedded_library::check(&locate(name)) {
        Ok(report) => report,
        Err(error) => return findings.add(Verdict::Failed, "program", error),
    };
    let unresolved = unresolved(&locate(name)).unwrap_or_else(|error| vec![format!("{error:#}")]);
    if !unresolved.is_empty() {
        unresolved.iter().for_each(|text| findings.add(Verdict::Failed, "program", text));
    } else if report.calls.is_empty() {
        let text = "its file has no MPI call; if it is a script or an interpreter, name the program or library that it loads";
        findings.add(Verdict::Warning, "program", text);
    } else {
        let missing = report
            .missing_calls
            .iter()
            .map(|call| format!("{call} is not provided, and fails if it is called"));
        let well = format!("all its {} MPI calls are provided", report.calls.len());
        findings.add_all(Verdict::Warning, "program", missing.collect(), well);
    }
    let obstacles = OBSTACLES.iter().filter_map(|(obstacle, calls)| {
        let call = calls.iter().find(|call| report.imports.contains(**call))?;
        Some(format!("it calls {call}, and a rank cannot move while it has {obstacle}"))
    });
    let well = "nothing in its own file stops a move; `grow --dry-run` tests the live ranks";
    findings.add_all(Verdict::Warning, "moves", obstacles.collect(), well);
}

/// A line for each file that needs symbols of MPI which nothing would give it here.
fn unresolved(program: &Path) -> anyhow::Result<Vec<String>> {
    const SHOWN_MAX: usize = 5;
    let (_ours, mut files) = causeway_console::loaded_files(
        program,
        Path::new("."),
        |name| std::env::var_os(name),
        causeway_embedded_library::install,
    )?;
    files.push(program.into());
    let describe = |(file, symbols): (PathBuf, BTreeSet<String>)| {
        let shown = Vec::from_iter(symbols.iter().take(SHOWN_MAX).map(String::as_str)).join(", ");
        let remedy = match symbols.iter().any(|symbol| symbol.contains("f08")) {
            true => {
                "put the libraries of the MPI that it was built with in LD_PRELOAD, for their mpi_f08"
            }
            false => "check that LD_LIBRARY_PATH has its libraries, or rebuild it with MPICH",
        };
        format!(
            "{} needs {} MPI symbol(s) that no library has, such as {shown}; {remedy}",
            file.display(),
            symbols.len()
        )
    };
    Ok(causeway_embedded_library::unresolved(&files).into_iter().map(describe).collect())
}

/// The file of that name here, or else on the search path.
fn locate(name: &Path) -> PathBuf {
    let search = std::env::var_os("PATH").filter(|_| name.iter().count() == 1).unwrap_or_default();
    let places = [PathBuf::new()].into_iter().chain(std::env::split_paths(&search));
    places
        .map(|place| place.join(name))
        .find(|path| path.is_file())
        .unwrap_or_else(|| name.to_owned())
}

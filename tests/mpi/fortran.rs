//! Fortran programs that were built with other makers' MPI.

use std::path::{Path, PathBuf};
use std::process::Command;

use causeway_embedded_library::install;
use causeway_harness::{Lab, Process, compile_with, repository};

const TOUR: &str = "tests/mpi/programs/tour.f90";
const LENIENT: [&str; 2] = ["-w", "-fallow-argument-mismatch"];

fn succeed(command: Command) {
    Process::start(command).wait().succeeded();
}

/// Builds the tour with the wrapper of PyPI's Intel MPI.
fn built_with_intel(folder: &Path, flags: &[&str]) -> PathBuf {
    let suites = repository().join("target/outside");
    let mut fetch = Command::new(repository().join("tests/outside/install"));
    fetch.arg(&suites).arg("intel");
    succeed(fetch);

    let (root, program) = (suites.join("intel/environment"), folder.join("intel"));
    let mut compile = Command::new(root.join("bin/mpif90"));
    compile.env("I_MPI_ROOT", &root).current_dir(folder).args(LENIENT).args(flags);
    compile.arg(repository().join(TOUR)).arg("-o").arg(&program);
    succeed(compile);
    program
}

/// Cray's MPI cannot be had. This builds with MPICH's headers, which Cray's follow, and makes the
/// program ask for Cray's libraries and no other.
fn built_as_on_a_cray(folder: &Path, source: &str) -> PathBuf {
    let (stand_ins, program) = (tempfile::tempdir().unwrap(), folder.join("cray"));
    let mut compile = Command::new("gfortran");
    compile.current_dir(stand_ins.path()).args(LENIENT).arg(repository().join(source));
    compile.args(["-I/usr/include/x86_64-linux-gnu/mpich", "-rdynamic", "-o"]).arg(&program);
    compile.args(["-Wl,--no-as-needed,-z,now"]);
    let installed = install(stand_ins.path()).unwrap();
    // Ours has no soname, so the program records the name that it was found by.
    compile.arg("-L").arg(installed.directory()).arg("-l:libmpifort_gnu_123.so.12");
    let mut empty = Command::new("gcc");
    empty.current_dir(stand_ins.path()).args(["-shared", "-x", "c", "/dev/null", "-o", "c.so"]);
    empty.arg("-Wl,-soname,libmpi_gnu_123.so.12");
    succeed(empty);
    compile.arg("c.so").arg(installed.library());
    succeed(compile);
    program
}

#[test]
fn programs_of_each_maker_share_a_job_through_a_move_and_a_rollback() {
    let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 4");
    let programs = [
        compile_with(TOUR, &LENIENT).0,
        built_with_intel(&lab.path(""), &[]),
        built_as_on_a_cray(&lab.path(""), TOUR),
    ];
    let parts = programs.iter().map(|program| format!("-n 2 {}", program.display()));
    let job = lab.run(&format!("--name j --snapshots 3600 {}", Vec::from_iter(parts).join(" : ")));
    let step = |number: u32| {
        job.write_input(&format!("{number}\n"));
        job.wait_for(&format!("step {number} "));
    };
    step(1);
    lab.resize("move j 1:east-0 3:east-1 5:east-1").done();
    step(2);
    lab.causeway("snapshot j").succeeded();
    step(3);
    lab.kill("east-1");
    job.wait_for("runs again");
    step(4);
    job.close_input();
    let printed = job.wait().succeeded().stdout;
    assert_eq!(printed, "step 1 total 1\nstep 2 total 3\nstep 3 total 6\nstep 4 total 10\n");
}

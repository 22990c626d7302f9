//! Fortran programs that were built with other makers' MPI.

use std::path::{Path, PathBuf};
use std::process::Command;

use causeway_harness::{Lab, Process, compile_with, repository};

const TOUR: &str = "tests/mpi/programs/tour.f90";
const LENIENT: [&str; 2] = ["-w", "-fallow-argument-mismatch"];

fn succeed(command: Command) {
    Process::start(command).wait().succeeded();
}

/// Builds the tour with the wrapper of PyPI's Intel MPI.
fn built_with_intel(folder: &Path, flags: &[&str]) -> PathBuf {
    let suites = repository().join("target/outside");
    let mut install = Command::new(repository().join("tests/outside/install"));
    install.arg(&suites).arg("intel");
    succeed(install);

    let (root, program) = (suites.join("intel/environment"), folder.join("intel"));
    let mut compile = Command::new(root.join("bin/mpif90"));
    compile.env("I_MPI_ROOT", &root).current_dir(folder).args(LENIENT).args(flags);
    compile.arg(repository().join(TOUR)).arg("-o").arg(&program);
    succeed(compile);
    program
}

#[test]
fn programs_of_each_maker_share_a_job_through_a_move_and_a_rollback() {
    let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 4");
    let programs = [compile_with(TOUR, &LENIENT).0, built_with_intel(&lab.path(""), &[])];
    let parts = programs.iter().map(|program| format!("-n 2 {}", program.display()));
    let job = lab.run(&format!("--name j --snapshots 3600 {}", Vec::from_iter(parts).join(" : ")));
    let step = |number: u32| {
        job.write_input(&format!("{number}\n"));
        job.wait_for(&format!("step {number} "));
    };
    step(1);
    lab.resize("move j 1:east-0 3:east-1").done();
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

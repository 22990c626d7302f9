//! Programs and wrappers that stock MPICH runs, and that substituting the library could disturb.

use causeway_harness::{Finished, Lab, Program, compile_with};

fn lab() -> Lab {
    Lab::up("--domain home:2 --relays 1 --registrars 1")
}

fn build(name: &str, flags: &[&str]) -> Program {
    compile_with(&format!("tests/stock/programs/{name}.c"), flags)
}

fn run(lab: &Lab, line: &str) -> Finished {
    lab.run(line).wait()
}

#[track_caller]
fn runs_as_one_job(lab: &Lab, command: &str) {
    assert_eq!(run(lab, &format!("-n 3 {command}")).succeeded().stdout, "3 of 3 on Causeway\n");
}

#[test]
fn a_program_may_have_any_amount_of_thread_local_data() {
    let lab = lab();
    for bytes in [2 << 20, 200 << 20] {
        runs_as_one_job(&lab, &build("plain", &[&format!("-DTHREAD_BYTES={bytes}")]).to_string());
    }
}

#[test]
fn a_library_may_lack_a_symbol_that_it_never_uses() {
    let library = build("unused", &["-shared", "-fPIC"]).to_string();
    let program = build("plain", &["-Wl,--no-as-needed,--allow-shlib-undefined", &library]);
    runs_as_one_job(&lab(), &program.to_string());
}

#[test]
fn lazy_binding_has_room_for_the_registers_of_a_larger_processor() {
    let program = build("lazy", &["-Wl,-z,lazy"]);
    let said = run(&lab(), &format!("-n 1 {program}")).succeeded().stdout;
    // Seven integer registers, rounded up, and Intel's XSAVE area with AVX-512.
    assert!(said.trim().parse::<u32>().unwrap() >= 64 + 2688, "{said}");
}

#[test]
fn sanitizers_run_and_keep_the_users_options() {
    let lab = lab();
    for sanitizer in ["address", "leak", "undefined"] {
        let program = build("plain", &[&format!("-fsanitize={sanitizer}")]);
        runs_as_one_job(&lab, &program.to_string());
    }
    let program = build("plain", &["-fsanitize=address"]);
    runs_as_one_job(&lab, &format!("env ASAN_OPTIONS=detect_leaks=1 {program}"));
    run(&lab, &format!("--genv ASAN_OPTIONS=help=1 -n 1 {program}")).succeeded().said("flags for");
}

#[test]
fn a_job_runs_under_valgrind_and_it_finds_no_fault() {
    let (lab, program) = (lab(), build("plain", &[]));
    runs_as_one_job(&lab, &format!("valgrind --quiet --error-exitcode=9 {program}"));
}

#[test]
fn a_job_under_valgrind_may_open_a_file_and_outlives_being_watched_and_surveyed() {
    let (lab, program) = (lab(), build("patient", &[]));
    let job = lab.run(&format!("--name job -n 2 valgrind --quiet --error-exitcode=9 {program}"));
    job.wait_for("waiting");
    lab.causeway("move job 0:home-1 --watch 1").exited(3).said("Valgrind");
    lab.causeway("snapshot job").exited(3);
    assert_eq!(job.wait().succeeded().stdout, "waiting\ndone\n");
}

#[test]
fn a_wrapper_may_reset_the_loaders_variables() {
    let (lab, program) = (lab(), build("plain", &[]));
    let reset = "export LD_PRELOAD=libm.so.6 LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu";
    lab.write("replaces", &format!("{reset}; exec {program}"));
    lab.write("waits", &format!("{reset}; {program}; exit $?"));
    let python = |call: &str| {
        let prelude = "import os, sys; del os.environ['LD_PRELOAD'], os.environ['LD_LIBRARY_PATH']";
        format!("python3 -c \"{prelude}; {call}\" {program}")
    };
    for wrapper in [
        "sh replaces".to_owned(),
        "bash waits".to_owned(),
        format!("env -u LD_PRELOAD -u LD_LIBRARY_PATH {program}"),
        python("os.execv(sys.argv[1], sys.argv[1:])"),
        python("os.waitpid(os.posix_spawn(sys.argv[1], sys.argv[1:], os.environ), 0)"),
    ] {
        runs_as_one_job(&lab, &wrapper);
    }
}

#[test]
fn ranks_that_load_stock_mpich_all_the_same_end_the_job_with_the_cause() {
    let (lab, program) = (lab(), build("plain", &[]));
    let bare = build("bare", &["-static", "-Wl,--as-needed"]);
    runs_as_one_job(&lab, &format!("{bare} LD_LIBRARY_PATH {program}"));
    runs_as_one_job(&lab, &format!("{bare} LD_PRELOAD {program}"));
    let finished = run(&lab, &format!("-n 2 {bare} neither {program}"));
    assert_eq!(finished.exited(127).said("another MPI library").stdout, "");
}

#[test]
fn a_rank_may_start_a_job_of_its_own_with_stock_mpiexec() {
    let (lab, program) = (lab(), build("plain", &[]));
    let inner = format!("mpiexec.mpich -launcher fork -n 3 {program}");
    let finished = run(&lab, &format!("-n 2 {program} \"{inner}\"")).succeeded();
    assert_eq!(finished.stdout, "3 of 3 on MPICH\n2 of 2 on Causeway\n");
    assert_eq!(run(&lab, &format!("-n 1 {inner}")).succeeded().stdout, "3 of 3 on MPICH\n");

    let bare = build("bare", &["-static", "-Wl,--as-needed"]);
    let ours = format!(
        r#"-n 1 sh -c 'mpiexec.mpich -launcher fork -n 2 {bare} LD_PRELOAD env LD_PRELOAD="$LD_PRELOAD" {program}'"#
    );
    assert!(!run(&lab, &ours).failed().said("another launcher").stdout.contains("1 of 1"));
}

#[test]
fn run_may_itself_be_started_by_stock_mpiexec() {
    let (lab, program) = (lab(), build("plain", &[]));
    let line = format!("mpiexec.mpich -launcher fork -pmi-port -n 1 causeway run -n 2 {program}");
    lab.exec("home-login", &line).succeeded().said("2 of 2 on Causeway");
}

#[test]
fn an_abort_never_looks_like_success() {
    let (lab, program) = (lab(), build("plain", &[]));
    for code in [0, 256] {
        let finished = run(&lab, &format!("-n 2 {program} abort {code}"));
        finished.exited(1).said(&format!("aborted the job with code {code}"));
    }
}

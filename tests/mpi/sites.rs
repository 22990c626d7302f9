//! At which of a program's barriers the world changes.

use causeway_harness::{Lab, Program, compile_with, repository};

use crate::elastic::{start, start_with, stop};
use crate::{program, three_domains};

const UNSAID: &str = "with plain --elastic, ranks join and leave only";

fn grows_and_shrinks(lab: &Lab, barriers: u32, command: impl std::fmt::Display) {
    let job = start_with(lab, &format!("--elastic={barriers}"), command);
    job.wait_for("ranks 4");
    for ranks in 5..9 {
        lab.resize("join j east:1").done();
        job.wait_for(&format!("ranks {ranks}"));
    }
    for rank in (3..8).rev() {
        lab.resize(&format!("leave j {rank}")).done();
    }
    job.wait_for("ranks 3");
    stop(lab, job);
}

fn cannot_grow(options: &str, command: impl std::fmt::Display, explanation: &str) {
    let lab = three_domains();
    let job = start_with(&lab, options, command);
    job.wait_for("ranks 4");
    lab.resize("join j east:1 --deadline 5").refused();
    assert!(!stop(&lab, job).said(explanation).stdout.contains("ranks 5"));
}

fn profiler() -> Program {
    compile_with("tests/mpi/programs/profiler.c", &["-shared", "-fPIC"])
}

#[test]
fn the_world_changes_only_at_the_joiners_call_site_in_fortran() {
    grows_and_shrinks(&three_domains(), 9, program("sites.f90"));
}

#[test]
fn the_world_changes_only_at_the_joiners_call_site_in_python() {
    // Debian's interpreter is one file. Those that pyenv or a source build put on the path may be two.
    for python in ["/usr/bin/python3", "python3"] {
        let lab = three_domains();
        std::fs::copy(repository().join("tests/mpi/programs/sites.py"), lab.path("sites.py"))
            .unwrap();
        // A cloud sees a private installation, such as pyenv's, only if it is served.
        let ask = |name: &str| {
            let line = format!("{python} -c 'import sys; print(sys.{name})'");
            lab.exec("home-login", &line).succeeded().stdout.trim().to_owned()
        };
        // What pyenv puts on the path is a script, whose many commands can use up a join's deadline.
        let (prefix, interpreter) = (ask("prefix"), ask("executable"));
        let files =
            if prefix.starts_with("/usr") { String::new() } else { format!("--files {prefix}") };
        grows_and_shrinks(&lab, 9, format!("{files} {interpreter} sites.py"));
    }
}

#[test]
fn a_wrapper_in_another_file_does_not_make_all_barriers_one_site() {
    let wrapped = compile_with("tests/mpi/programs/sites.f90", &[profiler().to_str().unwrap()]);
    grows_and_shrinks(&three_domains(), 9, wrapped);
}

#[test]
fn an_interpreter_that_hides_its_barriers_takes_joiners_only_on_the_users_word() {
    let flags = ["-shared", "-fPIC", "-Wl,-soname,libR.so"];
    let library = compile_with("tests/mpi/programs/profiler.c", &flags);
    let folder = library.parent().unwrap();
    std::fs::copy(&library.0, folder.join("libR.so")).unwrap();
    let flags = [library.to_str().unwrap(), &format!("-Wl,-rpath,{}", folder.display())];
    let hidden = compile_with("tests/mpi/programs/sites.f90", &flags);
    cannot_grow("--elastic", &hidden, UNSAID);
    grows_and_shrinks(&three_domains(), 1, format!("env CAUSEWAY_ONE_BARRIER=1 {hidden}"));
}

#[test]
fn a_peeled_copy_of_the_loops_barrier_admits_joiners_even_after_a_move() {
    let lab = three_domains();
    let job = start(&lab, format!("{} peeled", program("first_barrier.c")));
    job.wait_for("ranks 4");
    lab.resize("move j 0:west").done();
    for ranks in [5, 6] {
        lab.resize("join j east:1").done();
        job.wait_for(&format!("ranks {ranks}"));
    }
    stop(&lab, job);
}

#[test]
fn a_set_up_barrier_admits_nobody_however_like_the_loops_it_is() {
    let command = format!("{} set-up", program("first_barrier.c"));
    cannot_grow("--elastic=1", &command, "none may come before the loop");
    cannot_grow("--elastic --genv CAUSEWAY_ONE_BARRIER=1", &command, "has not come round again");
}

#[test]
fn a_copy_that_no_debugging_information_vouches_for_admits_nobody() {
    let bare = compile_with("tests/mpi/programs/first_barrier.c", &["-g0"]);
    cannot_grow("--elastic=1", format!("{bare} peeled"), "an optimised program needs -g");
}

#[test]
fn a_set_up_barrier_in_the_same_macro_as_the_loop_admits_nobody() {
    let command = format!("{} macro", program("macros.c"));
    cannot_grow("--elastic", &command, UNSAID);
    cannot_grow("--elastic --genv CAUSEWAY_ONE_BARRIER=1", &command, "has not come round again");
}

#[test]
fn a_peeled_barrier_admits_joiners_from_inside_a_macro_or_an_inlined_step() {
    for manner in ["checked", "inlined"] {
        grows_and_shrinks(&three_domains(), 1, format!("{} {manner}", program("macros.c")));
    }
}

#[test]
fn an_interpreter_of_no_known_name_takes_joiners_only_on_the_users_word() {
    let interpreter = program("interpreter.c");
    cannot_grow("--elastic", format!("{interpreter} table bawbaw"), UNSAID);
    let vouched = format!("env CAUSEWAY_ONE_BARRIER=1 {interpreter} table baw");
    grows_and_shrinks(&three_domains(), 1, vouched);
}

#[test]
fn plain_elastic_ends_a_joiner_whose_handler_returns() {
    let lab = three_domains();
    let job = start_with(&lab, "--elastic", program("heedless.c"));
    job.wait_for("ranks 4");
    // A joiner that ran on would keep this waiting past the test's patience.
    lab.resize("join j east:1 --deadline 3600").refused();
    assert!(!stop(&lab, job).stdout.contains("unadmitted"));
}

#[test]
fn plain_elastic_says_at_once_that_it_needs_a_count_and_changes_nothing() {
    let lab = three_domains();
    let interpreter = program("interpreter.c");
    for script in ["baw", "bawbw"] {
        let job = lab.run(&format!("--name {script} --elastic -n 4 {interpreter} switch {script}"));
        job.wait_for("ranks 4");
        job.wait_for(UNSAID);
        lab.resize(&format!("join {script} east:1 --deadline 3")).refused();
        lab.resize(&format!("leave {script} 3 --deadline 3")).refused();
        lab.write("stop", "");
        job.wait().succeeded();
        std::fs::remove_file(lab.path("stop")).unwrap();
    }
}

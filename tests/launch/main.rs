//! `causeway run` as a launcher: what ranks inherit, their standard streams, and how a job ends.

mod sweeps;

use causeway_harness::{Lab, Process, Signal, compile, eventually};

const LAB: &str = "--domain home:2 --domain east:1 --rtt-ms 10";

fn sorted(text: &str) -> Vec<&str> {
    let mut lines: Vec<_> = text.lines().collect();
    lines.sort_unstable();
    lines
}

#[test]
fn ranks_inherit_environment_directory_limits_and_arguments() {
    let lab = Lab::up(LAB);
    lab.write("show", r#"echo "$PMI_RANK/$PMI_SIZE $(hostname) $KEPT $OWN $(ulimit -s) $(umask) $(cat here) [$1]""#);
    lab.write("here", "found");
    lab.write(
        "start",
        r#"ulimit -s 4000; umask 027; KEPT='a b' exec causeway run --on home:2,east:1 \
           -n 2 sh show '$(false); -n' : -n 1 --env OWN=x=y sh show ''"#,
    );
    let finished = lab.exec("home-login", "sh start").succeeded();
    let expected = [
        "0/3 home-0 a b  4000 0027 found [$(false); -n]",
        "1/3 home-1 a b  4000 0027 found [$(false); -n]",
        "2/3 east-0 a b x=y 4000 0027 found []",
    ];
    assert_eq!(sorted(&finished.stdout), expected);
    assert_eq!(std::fs::read_dir(lab.path("")).unwrap().count(), 3, "the job left a file behind");
}

#[test]
fn mpiexec_takes_hydras_flags_and_host_files() {
    let lab = Lab::up(LAB);
    std::os::unix::fs::symlink(causeway_harness::causeway(), lab.path("mpirun")).unwrap();
    lab.write("hosts", "east-0\n");
    lab.exec("home-login", "./mpirun -np 1 -f hosts true").exited(1).said("write east/east-0");
    lab.write("hosts", "\u{feff}# two each\r\neast/east-0:2\r\nhome-1\r\n");
    let finished =
        lab.exec("home-login", "./mpirun -np 4 -l -f hosts -genv A b sh -c 'echo $A $(hostname)'");
    let expected = ["[0] b east-0", "[1] b east-0", "[2] b home-1", "[3] b east-0"];
    assert_eq!(sorted(&finished.succeeded().stdout), expected);
    lab.causeway("mpiexec -hosts nowhere hostname").exited(1).said("no live node is named");
    lab.causeway("mpiexec -frobnicate hostname").exited(2);
    lab.causeway("run -n 1 ./absent").exited(1).said("no executable file");
}

#[test]
fn the_jobs_status_is_its_ranks() {
    let lab = Lab::up(LAB);
    let program = compile("tests/launch/programs/ending.c");
    let run = |how: &str| lab.run(&format!("--on home:2,east:1 -n 3 {program} {how}")).wait();
    run("abort").exited(7).said("rank 2");
    run("skip").exited(1).said("MPI_Finalize");
    run("status").exited(3);
    lab.write("wrapper", &format!("echo before; {program} well; echo after"));
    let finished = lab.run(&format!("-n 1 {program} well : -n 1 sh wrapper")).wait().succeeded();
    assert_eq!(
        sorted(&finished.stdout),
        ["after", "before", "rank 0 of 2 runs program 0", "rank 1 of 2 runs program 1"]
    );
    lab.run(&format!("-n 1 {program} well : -n 1 true")).wait().exited(1).said("MPI_Init");
}

#[test]
fn much_output_arrives_in_whole_lines_through_an_agents_restart() {
    let lab = Lab::up(LAB);
    lab.write("count", "seq -f \"$PMI_RANK %.0f\" 1 200000; until [ -e go ]; do sleep 0.05; done; seq -f \"$PMI_RANK %.0f\" 200001 400000");
    let job = lab.run("--on home:1,east:2 -n 3 sh count");
    job.wait_for("2 1000");
    lab.kill_daemon("east-0");
    lab.write("go", "");
    lab.start("east-0");
    let mut next = [1; 3];
    for line in job.wait().succeeded().stdout.lines() {
        let (rank, number) = line.split_once(' ').unwrap();
        let next = &mut next[rank.parse::<usize>().unwrap()];
        assert_eq!(number, next.to_string());
        *next += 1;
    }
    assert_eq!(next, [400_001; 3]);
}

#[test]
fn output_that_is_written_a_byte_at_a_time_holds_up_neither_a_snapshot_nor_the_end() {
    const RANKS: usize = 16;
    const LINES: usize = 10_000;
    let lab = Lab::up("--domain home:3 --domain east:4 --relays 1 --registrars 1").with_defaults();
    let chatter = compile("tests/launch/programs/chatter.c");
    let job = lab.run(&format!("--name j --on east:{RANKS} -n {RANKS} {chatter} {LINES}"));
    eventually("the ranks have printed all", || lab.path("printed").exists());
    lab.causeway("snapshot j").succeeded();
    job.close_input();
    let mut next = [0; RANKS];
    for line in job.wait().succeeded().stdout.lines() {
        let rank: usize = line.split(' ').next().unwrap().parse().unwrap();
        assert_eq!(line, format!("{rank} {:076}", next[rank]));
        next[rank] += 1;
    }
    assert_eq!(next, [LINES; RANKS]);
}

#[test]
fn input_output_and_signals_follow_a_moved_rank() {
    let lab = Lab::up(LAB);
    let job = lab.run(&format!("--name j -n 1 {}", compile("tests/launch/programs/echo.c")));
    let mut given = String::new();
    for (round, domain) in ["east", "home", "east"].into_iter().enumerate() {
        let text: String = (0..400).map(|line| format!("round {round} line {line}\n")).collect();
        job.write_input(&text);
        given += &text;
        job.wait_for(&format!("round {round} line 3"));
        lab.resize(&format!("move j 0:{domain}")).done();
        job.signal(Signal::USR1);
        job.wait_until("the rank has the signal", || {
            job.stderr().matches("signalled").count() > round
        });
    }
    job.close_input();
    let finished = job.wait().succeeded();
    assert_eq!((finished.stdout, finished.stderr), (given, "signalled\n".repeat(3)));
}

#[test]
fn no_process_outlives_an_interrupted_job_or_a_closed_pipe() {
    let lab = Lab::up(LAB);
    let idle = lab.processes("east-0");
    let start = |script: &str| -> Process {
        let job = lab.run(&format!(
            "--on east:2 -n 2 sh -c '{script}; setsid sleep 1000 & echo up; wait; sleep 1000'"
        ));
        job.wait_for_lines("up", 2);
        job
    };
    let job = start("true");
    job.signal(Signal::TERM);
    job.wait().exited(143);

    let stubborn = start("trap \"echo no\" TERM");
    stubborn.signal(Signal::TERM);
    stubborn.wait_for_lines("no", 2);
    // Within a second it would count as the same.
    std::thread::sleep(std::time::Duration::from_secs(1));
    stubborn.signal(Signal::TERM);
    stubborn.wait().failed().said("cancelled");

    let piped =
        lab.exec("home-login", "sh -c 'causeway run --on east:2 -n 2 yes | head -n 1'").succeeded();
    assert_eq!(piped.stdout, "y\n");
    eventually("east-0 runs only its agent", || lab.processes("east-0") == idle);
}

#[test]
fn commands_that_a_rank_leaves_in_the_background_do_not_pile_up() {
    let lab = Lab::up(LAB);
    lab.write(
        "leave",
        r#"for step in $(seq 50); do (true &); done
           for try in $(seq 600); do
               read -r children < /proc/$PPID/task/$PPID/children
               [ "$children" = $$ ] && exec grep SigBlk /proc/self/status
               sleep 0.1
           done
           exit 1"#,
    );
    let finished = lab.run("-n 1 sh leave").wait().succeeded();
    assert_eq!(finished.stdout, "SigBlk:\t0000000000000000\n");
}

#[test]
fn a_ranks_last_commands_finish_and_one_that_is_killed_fails_the_job_unless_that_is_allowed() {
    let lab = Lab::up(LAB);
    lab.write("leave", "exec >/dev/null 2>&1; (sleep 3; echo whole >$1) & tail -f /dev/null &");
    let start = |name| lab.run(&format!("--name {name} --on east:1 -n 1 sh leave {name}"));
    let (allowed, interrupted) = (start("allowed"), start("interrupted"));
    for job in [&allowed, &interrupted] {
        job.wait_until("the wait is announced", || job.stderr().contains("use --kill-leftovers"));
    }
    lab.exec("home-login", "causeway set allowed --kill-leftovers").succeeded();
    interrupted.signal(Signal::INT);
    allowed.wait().succeeded();
    interrupted.wait().exited(1).said("(tail), which is now killed").said("had to be killed");
    assert_eq!([lab.read("allowed"), lab.read("interrupted")], ["whole\n"; 2]);
    lab.run("--kill-leftovers --on east:1 -n 1 sh leave at-once").wait().succeeded();
}

#[test]
fn an_exit_with_99_names_its_monitor_and_keeps_its_status_once_that_may_be_killed() {
    let lab = Lab::up(LAB);
    let program = compile("tests/launch/programs/segment.c");
    let job = lab.run(&format!("--name job -n 1 sh -c 'tail -f /dev/null & {program} 99'"));
    job.wait_until("the wait is announced", || job.stderr().contains("use --kill-leftovers"));
    lab.causeway("set job --kill-leftovers").succeeded();
    job.wait().exited(99);
}

#[test]
fn a_second_mpi_program_in_a_rank_is_refused_with_the_cause() {
    let lab = Lab::up(LAB);
    let program = compile("tests/launch/programs/ending.c");
    lab.write("twice", &format!("{program} well; {program} well || echo refused"));
    let finished = lab.run("-n 1 sh twice").wait().succeeded().said("is or was this rank");
    assert_eq!(finished.stdout, "rank 0 of 1 runs program 0\nrefused\n");
}

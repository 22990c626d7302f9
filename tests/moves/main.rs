//! Moves of live MPI ranks on a real lab. What one process carries is tested in `crates/state/mover`.

mod groups;
mod late_signals;
mod origins;
mod own_disk;
mod pids;
mod refusals;
mod sharing;
mod teams;
mod temporary;
mod trees;
mod world;

use causeway_harness::{Lab, Process, Program, compile_with, example};

fn program(name: &str) -> Program {
    compile_with(&format!("tests/moves/programs/{name}.c"), &["-pthread"])
}

fn finish(lab: &Lab, job: &Process) -> String {
    lab.write("stop", "");
    let stdout = job.wait().succeeded().said("ok").stdout;
    lab.assert_daemons_survived();
    stdout
}

#[test]
fn unfinished_operations_and_a_rank_outside_mpi_move() {
    let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 10 --private-files .");
    let job = lab.run(&format!("--name j -n 4 {}", program("unfinished")));
    job.wait_for("ready");
    for moves in ["0-1:east", "0:home 2-3:east", "1-3:home", "0-3:east"] {
        lab.resize(&format!("move j {moves}")).done();
    }
    finish(&lab, &job);
}

#[test]
fn output_input_logs_and_clocks_go_on_through_ten_moves() {
    let lab = Lab::up("--domain home:1 --domain east:2 --rtt-ms 10 --uptime-skew 86400");
    let job = lab.run(&format!("--name j -n 3 {}", program("streams")));
    job.wait_for("ready");
    for (round, domain) in ["east", "home"].repeat(5).into_iter().enumerate() {
        job.write_input(&format!("{round} before\n{round} "));
        lab.resize(&format!("move j 0-2:{domain}")).done();
        job.write_input("across\n");
    }
    let stdout = job.wait().succeeded().stdout;

    let lines =
        |start: &str| -> Vec<_> { stdout.lines().filter(|line| line.starts_with(start)).collect() };
    let echoes =
        (0..10).flat_map(|round| ["before", "across"].map(|word| format!("echo {round} {word}")));
    assert_eq!(lines("echo"), echoes.collect::<Vec<_>>());
    for rank in 0..3 {
        let printed = lines(&format!("rank {rank}"));
        assert!(!printed.is_empty());
        assert!(
            printed.iter().zip(0..).all(|(line, at)| *line == format!("rank {rank} line {at}"))
        );
        assert_eq!(lab.read(&format!("log-{rank}")).lines().collect::<Vec<_>>(), printed);
    }
}

#[test]
fn the_coupled_model_ends_with_the_bits_of_an_unmoved_run() {
    let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 10");
    let model = example("coupled");
    // Fortran models are usually run so, and it changes the layout of the whole address space.
    lab.write("start", r#"ulimit -s "$(ulimit -Hs)"; exec causeway run "$@""#);
    let job = lab.spawn(
        "home-login",
        &format!("bash start --name j -n 4 {model} --ocean 2 --history moved --stop-file stop"),
    );
    for domain in ["east", "home"].repeat(3) {
        job.wait_for_more("step ", 1);
        lab.resize(&format!("move j 2-3:{domain}")).done();
    }
    let moved = finish(&lab, &job);

    let result = moved.lines().find(|line| line.contains("coupled: ok")).unwrap();
    let steps = result.split_whitespace().nth(3).unwrap();
    let unmoved = lab.run(&format!("-n 4 {model} --ocean 2 --history unmoved --steps {steps}"));
    unmoved.wait().succeeded().said(result);
    assert!(
        std::fs::read(lab.path("moved")).unwrap() == std::fs::read(lab.path("unmoved")).unwrap()
    );
}

#[test]
fn open_netcdf_files_stay_locked_wherever_their_ranks_go() {
    let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 10 --private-files .");
    let history = compile_with("tests/moves/programs/history.c", &["-lnetcdf"]);
    let job = lab.run(&format!("--name j -n 2 {history}"));
    job.wait_for("ready");
    let open = |name| std::fs::File::open(lab.path(name)).unwrap();
    // The last two seem long, and so go by a snapshot.
    let long = ["home-1 --link-mbit 1", "east-1 --link-mbit 1"];
    for place in ["home-1", "east-0", "east-1", "home-0", "east-0"].into_iter().chain(long) {
        lab.resize(&format!("move j 0:{place}")).done();
        assert!(open("output-0.nc").try_lock_shared().is_err(), "unlocked on {place}");
        assert!(open("input-0.nc").try_lock().is_err(), "unlocked on {place}");
    }
    finish(&lab, &job);
}

#[test]
fn a_mapped_file_that_the_target_lacks_travels() {
    let private = tempfile::tempdir().unwrap();
    let (folder, table) = (private.path().display(), private.path().join("table"));
    std::fs::write(&table, "from home").unwrap();
    let lab = Lab::up(&format!(
        "--domain home:1 --domain east:1 --domain west:1 --rtt-ms 10 --private-files {folder}"
    ));
    let job = lab.run(&format!("--name j -n 1 {} map:{}", program("holder"), table.display()));
    job.wait_for("ready");
    for domain in ["east", "west", "home", "east"] {
        lab.resize(&format!("move j 0:{domain}")).done();
    }
    assert!(finish(&lab, &job).contains("mapped from home"));
}

/// At a round trip for each library, these moves and this snapshot would pass their deadlines.
#[test]
fn hundreds_of_libraries_do_not_hold_a_rank_in_its_cloud() {
    let prefix = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 200 --private-files .");
    lab.write("empty.c", "");
    lab.exec("home-login", "cc -shared -o empty.so empty.c").succeeded();
    let own = lab.path("");
    let places = [prefix.path(), &own].repeat(150);
    let libraries = (0..).zip(places).map(|(at, place)| {
        let library = place.join(format!("libpart{at}.so"));
        std::fs::copy(lab.path("empty.so"), &library).unwrap();
        library.display().to_string()
    });
    let (holder, libraries) = (program("holder"), Vec::from_iter(libraries).join(":"));
    let line = format!("env LD_PRELOAD={libraries} causeway run --name j -n 2 {holder}");
    let job = lab.spawn("home-login", &line);
    job.wait_for("ready");
    lab.resize("move j 0-1:east").done();
    lab.causeway("snapshot j").succeeded();
    lab.resize("shrink j east").done();
    finish(&lab, &job);
}

#[test]
fn more_nodes_than_send_at_once_all_get_their_turn() {
    let lab = Lab::up("--domain home:18 --domain east:1 --rtt-ms 10");
    let patterns = example("patterns");
    let job =
        lab.run(&format!("--name j -n 18 {patterns} --groups 1 --work 0.01 --stop-file stop"));
    job.wait_for("step ");
    lab.resize("move j 0-17:east").done();
    finish(&lab, &job);
}

#[test]
fn pages_that_ranks_have_in_common_cross_once() {
    let lab = Lab::up("--domain home:2 --domain east:1 --domain west:1 --rtt-ms 10");
    let job = lab.run(&format!(
        "--name j --snapshots off -n 6 {} {}",
        program("holder"),
        "table ".repeat(6)
    ));
    job.wait_for("ready");
    for domain in ["east", "west"] {
        let before = lab.wide_area_bytes();
        lab.resize(&format!("move j 0-5:{domain}")).done();
        // Six copies of a table of 16 MiB.
        let crossed = lab.wide_area_bytes() - before;
        assert!((16 << 20..48 << 20).contains(&crossed), "{crossed} bytes crossed");
    }
    finish(&lab, &job);
}

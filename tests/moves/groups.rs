//! Ranks that share memory are moved and rolled back as one.

use causeway_harness::{Lab, Process};

use crate::{finish, program};

const HOSTS: &str = "--hosts home-0:4,home-1:2 -n 6";

/// Starts each rank in another way, which its place and the seed choose.
const WRAPPER: &str = r#"case $(((MPI_LOCALRANKID + $2) % 5)) in
  0) exec "$@" ;;
  1) "$@"; exit ;;
  2) set -o pipefail; "$@" | tee /dev/null ;;
  3) exec "$@" > >(cat) ;;
  4) exec timeout 3000 sh -c '"$@"; exit' sh "$@" ;;
esac"#;

fn next_phase(job: &Process, phase: usize) {
    job.write_input("\n");
    job.wait_for(&format!("phase {phase}"));
}

/// `GROUP_SEEDS` names other seeds to try, between commas.
#[test]
fn random_groups_see_what_an_undisturbed_run_sees() {
    let lab = Lab::up_for_faults(
        "--domain home:2 --domain east:3 --relays 1 --registrars 1 --rtt-ms 4 --private-files .",
    );
    lab.write("wrapper", WRAPPER);
    let (groups, seeds) =
        (format!("bash wrapper {}", program("groups")), std::env::var("GROUP_SEEDS"));
    for seed in seeds.as_deref().unwrap_or("1,2,3").split(',') {
        let job = lab.run(&format!("--name j{seed} --snapshots 3600 {HOSTS} {groups} {seed}"));
        job.wait_for("phase 0");
        // The first loss takes one host back where it is, and the second takes both to one node.
        for (phase, ranks, node) in [(0, "0-3", "east-0"), (1, "0-5", "east-1")] {
            let step = format!("phase {phase}");
            lab.resize(&format!("move j{seed} {ranks}:{node}")).done();
            job.wait_for_more(&step, 3);
            lab.causeway(&format!("snapshot j{seed}")).succeeded();
            job.wait_for_more(&step, 3);
            lab.kill(node);
            job.wait_for_lines("runs again", phase + 1);
            lab.start(node);
            lab.wait_until_ready();
            next_phase(&job, phase + 1);
        }
        lab.resize(&format!("move j{seed} 0-5:east-2")).done();
        job.wait_for_more("phase 2", 3);
        lab.resize(&format!("shrink j{seed} east")).done();
        next_phase(&job, 3);
        job.write_input("\n");
        let outcome = job.wait().succeeded().stdout;

        let (_, steps) = outcome.trim().split_once(" after ").unwrap();
        let undisturbed = lab.run(&format!("{HOSTS} {groups} {seed} {steps}"));
        assert_eq!(undisturbed.wait().succeeded().stdout, outcome, "seed {seed}");
    }
    for node in ["home-0", "home-1"] {
        let listed = lab.exec(node, "cat /proc/sysvipc/shm /proc/sysvipc/sem").succeeded().stdout;
        assert_eq!(listed.lines().count(), 2, "{node} keeps System V objects: {listed}");
    }
    lab.assert_daemons_survived();
}

#[test]
fn every_view_of_a_file_goes_on_showing_it() {
    let lab = Lab::up_for_faults(
        "--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 4 --private-files .",
    );
    let (views, seeds) = (program("views"), std::env::var("GROUP_SEEDS"));
    for seed in seeds.as_deref().unwrap_or("1,2").split(',') {
        let job = lab.run(&format!(
            "--name j{seed} --snapshots 3600 --hosts home-0:3,home-1 -n 3 {views} {seed}"
        ));
        job.wait_for("phase 1");
        lab.resize(&format!("move j{seed} 0-1:east-0 2:east-1")).refused();
        lab.resize(&format!("move j{seed} 0-2:east-0")).done();
        next_phase(&job, 2);
        lab.causeway(&format!("snapshot j{seed}")).succeeded();
        lab.kill("east-0");
        lab.start("east-0");
        job.wait_for("runs again");
        lab.wait_until_ready();
        next_phase(&job, 3);
        lab.resize(&format!("shrink j{seed} east")).done();
        next_phase(&job, 4);
        job.write_input("end");
        job.wait().succeeded();
    }
    lab.assert_daemons_survived();
}

#[test]
fn a_table_crosses_once_and_its_ranks_are_not_parted() {
    let lab = Lab::up("--domain home:1 --domain east:2 --rtt-ms 10");
    for way in ["window", "segment"] {
        let (holder, things) = (program("holder"), format!("{way} ").repeat(6));
        let job = lab.run(&format!("--name {way} --snapshots off -n 6 {holder} {things}"));
        job.wait_for("ready");
        lab.resize(&format!("move {way} 0-2:east-0 3-5:east-1")).refused();
        let before = lab.wide_area_bytes();
        lab.resize(&format!("move {way} 0-5:east-0")).done();
        // It has 16 MiB of noise among holes.
        let crossed = lab.wide_area_bytes() - before;
        assert!((16 << 20..30 << 20).contains(&crossed), "{way}: {crossed} bytes crossed");
        lab.resize(&format!("shrink {way} east")).done();
        finish(&lab, &job);
        std::fs::remove_file(lab.path("stop")).unwrap();
    }
}

#[test]
fn a_rollback_reunites_ranks_that_shared_memory_in_its_snapshot() {
    let lab = Lab::up_for_faults("--domain home:4 --relays 1 --registrars 1");
    let (holder, options) = (program("holder"), "--snapshots 3600 --feed drop --feed stop");
    let hosts = "--hosts home-0:2,home-1,home-2 -n 4";
    let job = lab.run(&format!("--name j {options} {hosts} {holder} window window late-socket"));
    job.wait_for("ready");
    lab.causeway("snapshot j").succeeded();
    // The socket rules out any later snapshot.
    lab.write("drop", "");
    job.wait_for_lines("dropped", 4);
    lab.resize("move j 1:home-3").done();
    lab.kill("home-2");
    job.wait_for("runs again");
    let seats = lab.seats("j");
    assert_eq!((seats[0].node.as_str(), seats[1].node.as_str()), ("home-0", "home-0"));
    lab.write("stop", "");
    job.wait().succeeded().said("ok");
}

#[test]
fn a_timed_rank_behind_tee_that_is_nearly_always_in_a_command_bursts_and_rolls_back() {
    let lab = Lab::up_for_faults(
        "--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 4 --private-files .",
    );
    let wrapper = r#"TIMEFORMAT='spent %0U'; set -o pipefail
        { time "$@" 2>&3 | tee "log.$MPI_LOCALRANKID"; echo "status $?" >&2; } 3>&2 2>"after.$MPI_LOCALRANKID""#;
    lab.write("wrapper", wrapper);
    let options =
        "--name j --snapshots 3600 --feed stop --output live --hosts home-0:2,home-1 -n 2";
    let job = lab.run(&format!("{options} bash wrapper {}", program("commander")));
    job.wait_for("step ");
    lab.resize("move j 0-1:east-0").done();
    lab.causeway("snapshot j").succeeded();
    job.wait_for_more("step ", 4);
    lab.kill("east-0");
    job.wait_for("runs again");
    lab.resize("move j 0-1:home-1").done();
    lab.write("stop", "");
    job.wait().succeeded();

    for rank in 0..2 {
        let log = lab.read(&format!("log.{rank}"));
        assert!(log.lines().eq((0..log.lines().count()).map(|it| format!("step {it}"))), "{log}");
        let after = lab.read(&format!("after.{rank}"));
        let spent = after.strip_prefix("spent ").and_then(|it| it.strip_suffix("\nstatus 7\n"));
        assert!(spent.is_some_and(|seconds| seconds.parse::<u32>().unwrap() >= 2), "{after}");
    }
}

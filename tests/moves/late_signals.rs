//! A signal reaches a rank or its wrapper once, whether it comes before a move or during it.

use causeway_harness::Lab;

use crate::{finish, program};

#[test]
fn signals_that_reach_the_old_copy_follow_it_unless_they_are_its_nodes() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 10 --mbit 10");
    let program = program("signalled");
    let waits = "trap 'echo wrapper' USR1; $1 & until wait; do :; done";
    lab.write("wrapper", waits);
    let job = lab.run(&format!("--name j --snapshots off -n 1 bash wrapper {program}"));
    let line = job.wait_for("pids");
    let [_, rank, wrapper, keeper] = Vec::from_iter(line.split_whitespace())[..] else {
        panic!("{line}")
    };
    lab.exec("home-0", &format!("{program} {rank} 1")).succeeded();

    let mover = lab.spawn_causeway("move j 0:east-0");
    let look = format!("sh -c 'grep -qs frozen /proc/{rank}/task/*/comm'");
    mover.wait_until("the stop", || lab.exec("home-0", &look).code == 0);
    let before = lab.wide_area_bytes();
    mover.wait_until("the image", || lab.wide_area_bytes() > before + (200 << 10));
    let script = format!("{program} {rank} 2; kill -USR2 {keeper} {rank}; kill -USR1 {wrapper}");
    lab.exec("home-0", &format!("sh -ec '{script}'")).succeeded();
    mover.wait().succeeded();

    job.wait_for("wrapper");
    assert!(
        finish(&lab, &job).ends_with("wrapper\nsignals 1 kill 2 kill ok\n"),
        "{}",
        job.stdout()
    );
}

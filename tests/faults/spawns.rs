//! Faults in each phase of a spawn, beside a job that loads the cluster.

use std::thread;

use causeway_harness::{Lab, Process, Witness, compile};

use crate::cluster::{self, BRIEFLY, SPREAD};

fn start_family(lab: &Lab) -> Process {
    let program = compile("tests/faults/programs/parent.c");
    let family = lab.run(&format!(
        "--name family --history family --feed spawn --on home:1,east:2 -n 3 {program}"
    ));
    family.wait_for_lines("ready", 3);
    family
}

/// Leaves the lab slowed down.
fn spawn_until(lab: &Lab, family: &Process, phase: &str) {
    cluster::slow_down(lab);
    let phases = lab.spawn_causeway("lab phases family");
    phases.wait_for("idle");
    lab.write("spawn", "");
    let has_returned = || !family.lines_with("parent ").is_empty();
    family.wait_until(phase, || !phases.lines_with(phase).is_empty() || has_returned());
}

/// No fault here costs a rank, so all three parents meet both children, or all are refused.
fn case(phase: &str, victim: &str, strike: fn(&Lab, &str)) {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", SPREAD);
    let family = start_family(&lab);
    let host = if victim == "leader" { cluster::leader(&lab) } else { victim.to_owned() };
    spawn_until(&lab, &family, phase);
    strike(&lab, &host);
    cluster::speed_up(&lab);
    family.wait_for_lines("parent ", 3);
    lab.write("stop", "");
    family.wait().succeeded();

    let epochs = lab.causeway("--json epochs family").succeeded().json();
    let spawns =
        epochs.as_array().unwrap().iter().filter(|epoch| epoch["change"] == "spawn").count();
    let told = ["parent met 2", "child met 3", "refused"].map(|text| family.lines_with(text).len());
    assert!(matches!((spawns, told), (1, [3, 2, 0]) | (0, [0, 0, 3])), "{spawns} epochs, {told:?}");
    lab.check("family");
    cluster::recovers(&lab, witness);
}

/// The job has a snapshot, so the loss of a node costs it neither its life nor the spawn.
fn loss(phase: &str, node: &str, strike: fn(&Lab, &str)) {
    let lab = cluster::lab();
    let family = start_family(&lab);
    lab.causeway("snapshot family").succeeded();
    spawn_until(&lab, &family, phase);
    strike(&lab, node);
    cluster::speed_up(&lab);
    family.wait_for_lines("parent ", 3);
    lab.write("stop", "");
    family.wait().succeeded();
    let told = ["parent met 2", "child met 3"].map(|text| family.lines_with(text).len());
    assert_eq!(told, [3, 2]);
    lab.check("family");
}

fn lose(lab: &Lab, node: &str) {
    lab.kill(node);
}

fn reboot(lab: &Lab, node: &str) {
    lab.kill(node);
    lab.start(node);
}

fn kill(lab: &Lab, host: &str) {
    lab.kill_daemon(host);
    thread::sleep(BRIEFLY);
    lab.start(host);
}

fn pause(lab: &Lab, host: &str) {
    cluster::pause_for(lab, host, BRIEFLY);
}

fn cut(lab: &Lab, domain: &str) {
    lab.cut(domain);
    thread::sleep(2 * BRIEFLY);
    lab.heal();
}

#[test]
fn a_spawn_outlives_a_restart_of_a_childs_agent() {
    case("adopting", "west-1", cluster::restart);
}

#[test]
fn a_spawn_outlives_a_reboot_of_a_childs_node() {
    loss("staging", "west-1", reboot);
}

macro_rules! matrix {
    ($($phase:ident),*) => {$(
        mod $phase {
            use crate::cluster::restart;
            use crate::spawns::{case, cut, kill, lose, loss, pause, reboot};

            matrix!(@cases case $phase,
                kill_relay kill "west-relay-0", pause_relay pause "west-relay-0",
                restart_relay restart "west-relay-0",
                kill_leader kill "leader", pause_leader pause "leader", restart_leader restart "leader",
                kill_childs_agent kill "west-1", pause_childs_node pause "west-1",
                restart_childs_agent restart "west-1",
                kill_roots_agent kill "home-0", pause_roots_node pause "home-0",
                restart_roots_agent restart "home-0",
                cut_children_off cut "west"
            );
            matrix!(@cases loss $phase,
                lose_childs_node lose "west-1", reboot_childs_node reboot "west-1",
                lose_parents_node lose "east-0", reboot_parents_node reboot "east-0",
                lose_roots_node lose "home-0", reboot_roots_node reboot "home-0"
            );
        }
    )*};
    (@cases $case:ident $phase:ident, $($name:ident $strike:ident $victim:literal),*) => {$(
        #[test]
        #[ignore = "part of the full matrix"]
        fn $name() {
            $case(stringify!($phase), $victim, $strike);
        }
    )*};
}

matrix!(staging, adopting);

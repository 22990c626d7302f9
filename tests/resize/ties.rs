//! Ranks that make shared windows together.

use causeway_harness::{Lab, compile};

use crate::nodes;

#[test]
fn a_parted_group_is_reunited_for_its_first_window_and_a_shrink_keeps_it_whole() {
    let lab = Lab::up("--domain home:2 --domain east:2 --rtt-ms 20");
    let program = compile("tests/resize/programs/late_window.c");
    let job = lab.run(&format!("--name j --hosts home-0:3,home-1 -n 3 {program}"));
    job.wait_for("round 0");
    lab.resize("move j 0-1:east-0").done();
    job.write_input("\n");
    job.wait_for("round 1");
    assert_eq!(nodes(&lab, "j"), ["east-0"; 3]);

    lab.resize("shrink j east").done();
    let nodes = nodes(&lab, "j");
    assert!(
        nodes[0].starts_with("home") && nodes.iter().all(|node| *node == nodes[0]),
        "{nodes:?}"
    );
    job.write_input("\n");
    job.wait_for("round 2");
    job.close_input();
    job.wait().succeeded();
    assert_eq!(job.lines_with("sum"), ["sum 6"; 2]);
}

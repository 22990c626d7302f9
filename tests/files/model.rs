//! Random file calls from home and two clouds, checked against a model of one disk.

use std::fs;

use causeway_harness::{Lab, compile};

fn agrees(seed: u32) {
    let lab =
        Lab::up("--domain home:1 --domain east:1 --domain west:1 --rtt-ms 4 --private-files .");
    fs::copy(&*compile("tests/files/programs/model.c"), lab.path("model")).unwrap();
    let finished = lab.run(&format!("--on home:1,east:2,west:1 -n 4 ./model {seed} 20")).wait();
    assert_eq!(finished.succeeded().stdout, "1200 steps agree\n");
}

#[test]
fn random_calls_agree_with_the_model() {
    agrees(1);
}

#[test]
fn so_do_those_of_another_seed() {
    agrees(2);
}

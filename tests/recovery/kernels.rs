//! A node that shares no kernel, processor or device with home.

use causeway_harness::{Lab, compile};

use crate::chain::Chain;

#[test]
fn a_rank_moves_to_another_kernel_comes_back_and_outlives_its_loss() {
    let lab = Lab::up(
        "--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 10 --private-files .",
    );
    let _guest = lab.boot_guest("east-0", &[]);
    a_shared_mapping_works_or_stops_its_rank(&lab);
    // Rank 2 begins there, so that each kernel restores a process that the other has made.
    let options =
        "--snapshots 1000 --cpu-baseline x86-64-v2,intel,amd --hosts home-0,home-1,east-0";
    let chain = Chain::start(&lab, options, 3);
    for moves in ["1:east-0 2:home-1", "1:home-0", "1:east-0 2:east-1"] {
        lab.resize(&format!("move job {moves}")).done();
        chain.progresses();
    }
    assert_eq!(chain.rollbacks(), 0);

    // The first loss restarts rank 1 under the second kernel, and the next from the image that it made there.
    for node in ["east-1", "east-0"] {
        lab.causeway("snapshot job").succeeded();
        chain.is_protected();
        assert_eq!(lab.seats("job")[1].node, "east-0");
        lab.kill(node);
        chain.goes_on_without(&[node]);
    }
    assert_eq!(chain.rollbacks(), 2);
    chain.finish();
}

/// Before Linux 6.6 the kernel refuses one of a served file, and a program might go on without its data.
fn a_shared_mapping_works_or_stops_its_rank(lab: &Lab) {
    std::fs::write(lab.path("table"), "x").unwrap();
    let program = compile("tests/recovery/programs/mapper.c");
    let ended = lab.run(&format!("--snapshots off --hosts east-0 -n 1 {program} table")).wait();
    assert!(ended.stdout.starts_with("private x\n"), "{}", ended.stderr);
    if ended.code == 0 {
        assert_eq!(ended.stdout, "private x\nshared x\n");
    } else {
        ended.said("table with MAP_SHARED").said("Linux 6.6");
    }
}

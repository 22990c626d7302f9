//! A node that shares no kernel, processor or device with home.

use causeway_harness::Lab;

use crate::chain::Chain;

#[test]
fn a_rank_moves_to_another_kernel_comes_back_and_outlives_its_loss() {
    let lab = Lab::up(
        "--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 10 --private-files .",
    );
    let _guest = lab.boot_guest("east-0", &[]);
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

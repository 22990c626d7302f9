//! Real verbs, by the kernel's software RoCE in two emulated nodes.

use causeway_harness::{Lab, Process};

use crate::chain::Chain;

const GUESTS: [&str; 2] = ["east-0", "east-1"];

/// It drops what the rule that it is sent says, of the packets that come for its device.
const SETUP: &str = r#"PATH=$PATH:/usr/sbin:/sbin && rdma link add rxe0 type rxe netdev eth0 &&
    env -u CAUSEWAY_CLUSTER causeway doctor | grep 'ranks can use rxe0' &&
    nft 'add table ip faults; add chain ip faults in { type filter hook input priority 0; }' && {
    while rule=$(/run/busybox nc -l -p 7000); do
        nft "flush chain ip faults in; add rule ip faults in udp dport 4791 $rule" && echo "now $rule"
    done & }"#;

fn disturb(lab: &Lab, guest: &Process, rule: &str) {
    let address = lab.plan().host(GUESTS[1]).unwrap().address;
    let mut tell = lab.command("east-2", "bash -c");
    tell.arg(format!("echo '{rule}' >/dev/tcp/{address}/7000"));
    Process::start(tell).wait().succeeded();
    guest.wait_for(&format!("now {rule}"));
}

/// Waits until rank 0 sends to its one peer in this way.
#[track_caller]
fn sends_by(chain: &Chain, way: &str) {
    chain.job.wait_until(way, || chain.status()["rank_waits"][0]["direct_peers"][way] == 1);
    chain.job.wait_for_more("step ", 10);
}

#[test]
fn ranks_use_verbs_through_loss_a_dead_fabric_moves_and_a_rollback() {
    let lab = Lab::up(
        "--domain home:2 --domain east:3 --relays 1 --registrars 1 --rtt-ms 10 --private-files .",
    );
    let modules = "crc32_generic crc32c_generic rdma_rxe nf_tables nft_numgen";
    let guests = GUESTS
        .map(|node| lab.boot_guest(node, &[("GUEST_MODULES", modules), ("GUEST_SETUP", SETUP)]));
    let options = "--snapshots 1000 --cpu-baseline x86-64-v3,intel,amd --hosts east-0,east-1";
    let chain = Chain::start(&lab, options, 2);
    sends_by(&chain, "verbs");

    disturb(&lab, &guests[1], "numgen inc mod 200 == 0 drop");
    chain.job.wait_for_more("step ", 30);
    disturb(&lab, &guests[1], "drop");
    sends_by(&chain, "udp");
    disturb(&lab, &guests[1], "accept");

    for (moves, way) in [("1:east-2", "udp"), ("0:east-1 1:east-0", "verbs")] {
        lab.resize(&format!("move job {moves}")).done();
        sends_by(&chain, way);
    }
    lab.causeway("snapshot job").succeeded();
    chain.is_protected();
    sends_by(&chain, "verbs");
    assert_eq!(chain.rollbacks(), 0);

    lab.kill("east-1");
    chain.goes_on_without(&["east-1"]);
    chain.finish();
}

//! Real verbs, by the kernel's software RoCE in two emulated nodes.

use std::fs;

use causeway_harness::{Lab, Process, compile};

use crate::chain::Chain;

const GUESTS: [&str; 2] = ["east-0", "east-1"];

/// A guest makes its device, and then applies each rule that it is sent to the packets that come for that.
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

fn boot(lab: &Lab, node: &str) -> Process {
    let modules = "crc32_generic crc32c_generic rdma_rxe nf_tables nft_numgen";
    lab.boot_guest(node, &[("GUEST_MODULES", modules), ("GUEST_SETUP", SETUP)])
}

/// Waits until a rank sends to its one peer in this way, and still does after steps. A path whose trial arrives and
/// whose traffic does not is closed before the next step.
#[track_caller]
fn sends_by(chain: &Chain, rank: usize, way: &str) {
    let is_so = || chain.status()["rank_waits"][rank]["direct_peers"][way] == 1;
    chain.job.wait_until(&format!("rank {rank} sends by {way}"), || {
        is_so()
            && (0..2).all(|_| {
                chain.job.wait_for_more("step ", 5);
                is_so()
            })
    });
}

#[track_caller]
fn both_use_verbs(chain: &Chain) {
    (0..2).for_each(|rank| sends_by(chain, rank, "verbs"));
}

/// `VERBS_ROUNDS` repeats the job on the same lab, and boots only the machine whose power was cut.
#[test]
fn ranks_use_verbs_through_loss_a_dead_fabric_moves_and_a_rollback() {
    let lab = Lab::up(
        "--domain home:2 --domain east:3 --relays 1 --registrars 1 --rtt-ms 10 --private-files .",
    );
    let _survivor = boot(&lab, GUESTS[0]);
    for round in 1..=std::env::var("VERBS_ROUNDS").map_or(1, |text| text.parse().unwrap()) {
        disturbed_job(&lab, &boot(&lab, GUESTS[1]));
        ["out", "calm"].into_iter().for_each(|run| fs::remove_dir_all(lab.path(run)).unwrap());
        println!("round {round} is right");
    }
}

fn disturbed_job(lab: &Lab, victim: &Process) {
    let options = "--fabric verbs --genv OWN_CREDENTIALS=1 --snapshots 1000 \
        --cpu-baseline x86-64-v3,intel,amd --hosts east-0,east-1";
    let chain = Chain::start(lab, options, 2);
    both_use_verbs(&chain);

    disturb(lab, victim, "numgen inc mod 200 == 0 drop");
    chain.job.wait_for_more("step ", 30);
    disturb(lab, victim, "drop");
    sends_by(&chain, 0, "udp");
    disturb(lab, victim, "accept");

    lab.resize("move job 1:east-2").done();
    sends_by(&chain, 0, "udp");
    lab.resize("move job 0:east-1 1:east-0").done();
    both_use_verbs(&chain);
    lab.causeway("snapshot job").succeeded();
    chain.is_protected();
    both_use_verbs(&chain);
    assert_eq!(chain.rollbacks(), 0);

    lab.kill("east-1");
    chain.goes_on_without(&["east-1"]);
    chain.finish();
}

#[test]
fn without_a_device_auto_takes_udp_and_verbs_does_not_start() {
    let lab = Lab::up("--domain home:2 --relays 1 --registrars 1 --private-files .");
    // A name that no device has, so that a machine with a card gives the same.
    let options = "--genv CAUSEWAY_VERBS_DEVICE=none --hosts home-0,home-1";
    let program = compile("tests/recovery/programs/chain.c");
    let refused = lab.run(&format!("--fabric verbs {options} -n 2 {program} . 1 1"));
    refused.wait().failed().said("cannot use verbs").said("--fabric auto");
    let chain = Chain::start(&lab, &format!("--fabric auto {options}"), 2);
    sends_by(&chain, 0, "udp");
    chain.finish();
}

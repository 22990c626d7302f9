//! Snapshots in memory, while disks are slow or full and memory is short. The jobs have a user's settings.
//! A lab's own disks need root.

use causeway_harness::{Lab, compile, eventually};
use serde_json::Value;

use crate::chain::Chain;

const EAST: [&str; 6] = ["east-0", "east-1", "east-2", "east-3", "east-4", "east-5"];

fn lab() -> Option<Lab> {
    let options = "--domain home:2 --domain east:6 --relays 1 --registrars 1 --rtt-ms 10 --private-files . \
        --disk-mb-per-s 125 --disk-gb 1";
    rustix::process::geteuid().is_root().then(|| Lab::up_for_faults(options).with_defaults())
}

fn start(lab: &Lab) -> Chain<'_> {
    let chain = Chain::with_memory(lab, "--snapshots 0.5 --on east:6", 6, 12);
    chain.is_protected();
    chain
}

fn snapshots(chain: &Chain) -> Value {
    chain.status()["snapshots"].take()
}

fn number(chain: &Chain, level: &str) -> u64 {
    snapshots(chain)[level].as_u64().unwrap_or(0)
}

fn set_disk(lab: &Lab, node: &str, megabytes_a_second: f64) {
    lab.control(&format!("set --host {node} --disk-mb-per-s {megabytes_a_second}")).succeeded();
}

/// For three minutes no snapshot becomes safe, and several are taken in memory. Gives the safe one.
fn stall_disk(lab: &Lab, chain: &Chain) -> u64 {
    set_disk(lab, "east-5", 0.1);
    eventually("snapshots in memory have passed the one that is written", || {
        let now = snapshots(chain);
        now["writing"].as_u64().is_some_and(|it| now["in_memory"].as_u64() > Some(it + 3))
    });
    number(chain, "safe")
}

fn rollback_targets(chain: &Chain) -> Vec<u64> {
    let stderr = chain.job.stderr();
    let lines = stderr.lines().filter_map(|line| line.split_once("rolls back to snapshot "));
    lines.map(|(_, number)| number.parse().unwrap()).collect()
}

fn gets_safer_than(chain: &Chain, safe: u64) {
    eventually("a newer snapshot is safe", || number(chain, "safe") > safe);
}

#[test]
fn losses_go_back_to_memory_while_a_request_waits_for_a_disk_and_no_held_line_goes() {
    let Some(lab) = lab() else { return };
    let chain = start(&lab);
    let safe = stall_disk(&lab, &chain);
    let (unasked, printed) = (number(&chain, "writing"), chain.job.stdout());
    let request = lab.spawn_causeway("snapshot job");
    eventually("the request has the disks", || number(&chain, "writing") > unasked);
    let asked = number(&chain, "writing");
    eventually("memory goes on", || number(&chain, "in_memory") > asked);

    lab.pause("east-0");
    chain.goes_on_without(&["east-0"]);
    assert!(rollback_targets(&chain).iter().all(|&it| it > asked), "{}", chain.job.stderr());
    assert_eq!((number(&chain, "safe"), number(&chain, "writing")), (safe, asked));
    assert!(request.is_running() && chain.job.stdout() == printed);

    set_disk(&lab, "east-5", 125.0);
    request.wait().succeeded();
    assert!(number(&chain, "safe") >= asked);
    chain.finish();
}

#[test]
fn a_power_cut_of_all_nodes_goes_back_to_the_disks_even_after_a_rollback_to_memory() {
    let Some(lab) = lab() else { return };
    let chain = start(&lab);
    let safe = stall_disk(&lab, &chain);
    lab.kill("east-0");
    chain.goes_on_without(&["east-0"]);
    assert!(rollback_targets(&chain).iter().all(|&it| it > safe), "{}", chain.job.stderr());
    let earlier = rollback_targets(&chain).len();

    // With no registrar, no node is given up however long they take to return.
    lab.kill("home-registrar-0");
    set_disk(&lab, "east-5", 125.0);
    EAST[1..].iter().for_each(|node| lab.kill(node));
    EAST[1..].iter().for_each(|node| lab.start(node));
    lab.start("home-registrar-0");
    chain.job.wait_until("a rollback to the disks", || {
        rollback_targets(&chain)[earlier..].contains(&safe)
    });
    gets_safer_than(&chain, safe);
    chain.progresses();
    chain.finish();
}

#[test]
fn full_disks_cost_only_the_safe_level_and_status_says_so() {
    let Some(lab) = lab() else { return };
    let chain = start(&lab);
    let on_disks = |script: &str| {
        for node in &EAST[1..] {
            let state = lab.directory().state(node);
            lab.exec(node, &format!("sh -ec 'cd {}; {script}'", state.display())).succeeded();
        }
    };
    on_disks("fallocate -l 800M filler");
    eventually("the disks have refused a snapshot", || !snapshots(&chain)["trouble"].is_null());
    let (safe, refused) = (number(&chain, "safe"), number(&chain, "in_memory"));
    eventually("memory goes on", || number(&chain, "in_memory") > refused + 2);
    let text = lab.causeway("status job").succeeded().stdout;
    assert!(text.contains("is in memory") && text.contains("can spare only"), "{text}");
    lab.causeway("snapshot job").failed().said("can spare only");

    lab.pause("east-0");
    chain.goes_on_without(&["east-0"]);
    assert!(rollback_targets(&chain).iter().all(|&it| it > refused), "{}", chain.job.stderr());
    on_disks("rm filler");
    gets_safer_than(&chain, safe);
    chain.finish();
}

#[test]
fn a_node_that_is_short_of_memory_uses_its_disk_and_status_says_so() {
    let Some(lab) = lab() else { return };
    let chain = start(&lab);
    let script = "echo MemAvailable: 1 kB >/tmp/meminfo; mount --bind /tmp/meminfo /proc/meminfo";
    lab.exec("east-1", &format!("sh -ec '{script}'")).succeeded();
    eventually("it is named", || snapshots(&chain)["short_of_memory"] == Value::from(["east-1"]));
    lab.causeway("status job").succeeded().said("east-1 is short of memory");
    let safe = stall_disk(&lab, &chain);

    // Its ranks need memory to be rebuilt.
    lab.exec("east-1", "umount /proc/meminfo").succeeded();
    lab.pause("east-0");
    chain.goes_on_without(&["east-0"]);
    assert!(rollback_targets(&chain).iter().all(|&it| it > safe), "{}", chain.job.stderr());
    set_disk(&lab, "east-5", 125.0);
    gets_safer_than(&chain, safe);
    chain.finish();
}

/// With one node's memory gone the others still make every image. With all, the job goes back to the disks, which may
/// have enough of the snapshot that is being written.
#[test]
fn images_that_the_kernel_has_taken_back_are_never_restored() {
    for (pressed, is_whole) in [(&EAST[1..2], true), (&EAST[1..], false)] {
        let Some(lab) = lab() else { return };
        let (chain, page_out) = (start(&lab), compile("tests/recovery/programs/page_out.c"));
        let safe = stall_disk(&lab, &chain);
        lab.causeway("set job --snapshots 1000").succeeded();
        let (last, writing) = (number(&chain, "in_memory"), number(&chain, "writing"));
        chain.progresses();
        for node in pressed {
            lab.exec(node, &format!("sh -ec '{page_out} $(pgrep -of \"causeway agent\")'"))
                .succeeded();
        }
        lab.pause("east-0");
        chain.goes_on_without(&["east-0"]);
        let target = rollback_targets(&chain).pop().unwrap();
        assert!(
            if is_whole { target >= last } else { [safe, writing].contains(&target) },
            "{}",
            chain.job.stderr()
        );
        set_disk(&lab, "east-5", 125.0);
        lab.causeway("snapshot job").succeeded();
        chain.finish();
    }
}

//! `grow` and `shrink` choose by themselves. Two pinned nodes fit a machine of two cores.

use causeway_harness::{Lab, compile, example};

use crate::{assert_same_bits, domains};

const TWO_NODES: &str = "--domain home:1 --domain east:1 --cores-per-node 1 --rtt-ms 60";

#[test]
fn grow_parts_interleaved_components_and_nothing_else() {
    let lab = Lab::up(TWO_NODES);
    let model = format!("-n 6 {} --interleave --work 15", example("coupled"));
    let job = lab.run(&format!("--name model {model} --stop-file stop"));
    job.wait_for("step 2");
    lab.resize("grow model east").done();
    assert_eq!(domains(&lab, "model"), "hehehe");
    job.wait_for_more("step", 2);
    assert_same_bits(&lab, &job, &model);
}

#[test]
fn grow_refuses_to_split_one_tight_group() {
    let lab = Lab::up(&TWO_NODES.replace("60", "400"));
    let job = lab.run(&format!(
        "--name grid -n 4 {} --pattern stencil --work 5 --stop-file stop",
        example("patterns")
    ));
    job.wait_for("step 2");
    lab.resize("grow grid east").refused().said("wait for each other too often");
    assert_eq!(lab.epochs("grid").len(), 1);
    lab.write("stop", "");
    job.wait().succeeded();
}

#[test]
fn grow_sees_ties_that_are_one_sided() {
    let lab = Lab::up(&TWO_NODES.replace("60", "400"));
    let job =
        lab.run(&format!("--name pair -n 2 {}", compile("tests/resize/programs/one_sided.c")));
    job.wait_for("started");
    lab.resize("grow pair east").refused().said("wait for each other too often");
    lab.write("stop", "");
    job.wait().succeeded();
}

#[test]
fn shrink_keeps_a_group_whole_when_other_domains_remain() {
    let lab = Lab::up("--domain home:1 --domain east:1 --domain west:1 --rtt-ms 100");
    let ensemble = format!("-n 6 {} --groups 3 --work 5", example("patterns"));
    let job =
        lab.run(&format!("--name members --on home:2,east:2,west:2 {ensemble} --stop-file stop"));
    job.wait_for("step 2");
    lab.resize("shrink members west").done();
    let domains = domains(&lab, "members");
    assert!(
        domains.as_bytes().chunks(2).all(|pair| pair[0] == pair[1] && pair[0] != b'w'),
        "{domains}"
    );
    assert_same_bits(&lab, &job, &ensemble);
}

#[test]
fn run_says_when_blocking_sends_dominate() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 200");
    let job = lab
        .run(&format!("--on home:1,east:1 -n 2 {}", compile("tests/resize/programs/blocking.c")));
    job.wait_until("run gives its advice", || job.stderr().contains("--sends buffered"));
    lab.write("stop", "");
    job.wait().succeeded().said("rank 0 spends");
}

#[test]
fn run_says_when_a_rank_waits_for_its_files() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 200 --private-files .");
    let job = lab
        .run(&format!("--name j --on east:1 -n 1 {}", compile("tests/resize/programs/looking.c")));
    job.wait_until("run gives its advice", || job.stderr().contains("look at files"));
    job.wait_until("status names the cause", || lab.causeway("status j").stdout.contains("a file"));
    lab.write("stop", "");
    job.wait().succeeded().said("rank 0 spends");
}

#[test]
fn grow_names_the_nodes_that_it_has_no_use_for() {
    // With more nodes than the machine has cores, each offers one.
    let offered = causeway_harness::processors().max(3);
    let lab = Lab::up(&format!("--domain home:1 --domain east:{offered} --rtt-ms 20"));
    let ensemble = format!("-n 2 {} --groups 2 --work 20", example("patterns"));
    let job = lab.run(&format!("--name members {ensemble} --stop-file stop"));
    job.wait_for("step 2");
    let grown = lab.resize("grow members east --once");
    let unused = grown.0.json()["plan"]["unused_nodes"].clone();
    grown.done();
    let unused: Vec<String> = serde_json::from_value(unused).unwrap();
    assert_eq!((domains(&lab, "members").as_str(), unused.len()), ("he", offered - 1));
    unused.iter().for_each(|node| lab.kill(node));
    job.wait_for_more("step", 2);
    assert_same_bits(&lab, &job, &ensemble);
}

#[test]
fn set_switches_a_running_jobs_sends_both_ways() {
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 400");
    let program = compile("tests/resize/programs/batches.c");
    let job = lab.run(&format!("--name j --snapshots off --on home:1,east:1 -n 2 {program}"));
    job.wait_for("started");
    // One round trip each would take longer than a test waits.
    lab.causeway("set j --sends buffered").succeeded();
    job.write_input("500\n");
    job.wait_for("sent 500");

    lab.causeway("set j --sends confirmed").succeeded();
    // Every rank has heard of the switch by the time that it is in a snapshot.
    lab.causeway("snapshot j").succeeded();
    let began = std::time::Instant::now();
    job.write_input("3\n");
    job.wait_for("sent 3");
    assert!(began.elapsed().as_millis() >= 1200);
    job.write_input("0\n");
    job.wait().succeeded();
}

#[test]
fn grow_refuses_a_burst_that_is_too_short_for_its_stalls() {
    let lab = Lab::up(TWO_NODES);
    let model = format!("-n 6 {} --interleave --work 15 --memory 10", example("coupled"));
    let job = lab.run(&format!("--name model {model} --stop-file stop"));
    job.wait_for("step 2");
    lab.resize("grow model east --for 1m --link-mbit 5").refused().said("give a longer --for");
    lab.causeway("grow model east --for soon").exited(2).said("such as 90m");
    assert_same_bits(&lab, &job, &model);
}

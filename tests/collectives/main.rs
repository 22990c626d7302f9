//! Collectives, windows and files on a real lab, through moves, cuts and a death.

use causeway_harness::{Lab, Program, compile, compile_with, eventually};

const THREE_DOMAINS: &str = "--domain home:2 --domain east:2 --domain west:2 --rtt-ms 4";

fn program(name: &str) -> Program {
    compile(&format!("tests/collectives/programs/{name}.c"))
}

#[test]
fn reductions_give_the_same_bits_wherever_ranks_start_or_move() {
    let (lab, bits) = (Lab::up(THREE_DOMAINS), program("bits"));
    let job = lab.run(&format!("--name bits --history history -n 11 {bits}"));
    let expected = job.wait_for("bits ");
    for moves in ["1:east 4:east 7:east 2:west 5:west 8-9:west", "0:west 3-5:east 8:home"] {
        lab.resize(&format!("move bits {moves}")).done();
        job.wait_for_more("bits ", 3);
    }
    lab.write("stop", "");
    job.wait().succeeded();
    lab.check("history");
    for placement in ["home:3,east:5,west:3", "east:1,west:10"] {
        lab.run(&format!("--on {placement} -n 11 {bits}")).wait().succeeded().said(&expected);
    }
}

#[test]
fn reductions_round_in_the_direction_that_their_ranks_share() {
    let lab = Lab::up(THREE_DOMAINS);
    let rounding =
        compile_with("tests/collectives/programs/rounding.c", &["-frounding-math", "-lm"]);
    for placement in ["home:2 -n 2", "home:3,east:5,west:3 -n 11"] {
        lab.run(&format!("--on {placement} {rounding}")).wait().succeeded();
    }
}

#[test]
fn an_own_operation_may_wait_for_a_thread_that_communicates() {
    let lab = Lab::up("--domain home:2");
    lab.run(&format!("-n 3 {}", program("locking"))).wait().succeeded();
}

#[test]
fn a_short_read_leaves_the_pointer_where_mpich_does() {
    let lab = Lab::up("--domain home:1");
    lab.run(&format!("-n 1 {}", program("short_reads"))).wait().succeeded();
}

#[test]
fn a_collective_blocks_across_a_known_cut_even_where_its_messages_would_not_cross() {
    let lab = Lab::up(THREE_DOMAINS);
    let job = lab.run(&format!("--name leaf --on home:2,east:1 -n 3 {}", program("leaf")));
    job.wait_for("reduced 1");
    lab.cut("east");
    eventually("rank 1 waits for the cut to heal", || {
        lab.causeway("status leaf").stdout.contains("reduce on MPI_COMM_WORLD, across a cut")
    });
    lab.heal();
    lab.write("hurry", "");
    job.wait().succeeded().said("reduced 249");
}

#[test]
fn a_collective_that_loses_a_member_fails_on_every_survivor() {
    let lab = Lab::up(THREE_DOMAINS);
    let job = lab.run(&format!("--elastic=1 --on home:4,east:1 -n 5 {}", program("loss")));
    job.wait_for_lines("got its errors", 4);
    job.wait();
}

#[test]
fn windows_and_open_files_follow_their_ranks_to_domains_with_no_shared_disk() {
    let lab = Lab::up(&format!("{THREE_DOMAINS} --private-files ."));
    let job = lab.run(&format!("--name storage -n 4 {}", program("storage")));
    job.wait_for("round 2");
    for moves in ["0:east 2-3:west", "0-3:home"] {
        lab.resize(&format!("move storage {moves}")).done();
        job.wait_for_more("round ", 4);
    }
    lab.write("stop", "");
    job.wait().succeeded();
}

#[test]
fn a_window_is_shared_on_one_node_and_refused_across_two() {
    let (lab, neighbours) = (Lab::up("--domain home:1 --domain east:1"), program("neighbours"));
    lab.run(&format!("-n 3 {neighbours}")).wait().succeeded().said("shared");
    lab.run(&format!("--on home:2,east:1 -n 3 {neighbours}")).wait().succeeded().said("refused");
}

#[test]
fn non_blocking_and_persistent_calls_cross_once_again_after_a_move() {
    const BATCH_BYTES: u64 = 2 * 48 * 4096 * 8;
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 4");
    let job = lab.run(&format!("--name job --history history -n 8 {}", program("unblocking")));
    job.wait_for("ready");
    lab.resize("move job 1-7:east").done();
    let batch = |number: u32| {
        let before = lab.wide_area_bytes();
        lab.write(&number.to_string(), "");
        job.wait_for_lines(&format!("batch {number}"), 8);
        lab.wide_area_bytes() - before
    };
    // The plan for one node has the root send to each of the seven others.
    let bytes = [0, 1, 2].map(batch);
    assert!(bytes[2] < 3 * BATCH_BYTES, "the batches took {bytes:?} bytes");
    lab.write("3", "");
    job.wait().succeeded();
    lab.check("history");
}

#[test]
fn blocking_calls_that_agree_on_nothing_cross_once_again_after_a_move() {
    const CALL_BYTES: u64 = 4096 * 8;
    let lab = Lab::up("--domain home:1 --domain east:1 --rtt-ms 4");
    let job = lab.run(&format!("--name job -n 8 {}", program("broadcasts")));
    job.wait_for_lines("batch 0", 8);
    lab.resize("move job 1-7:east").done();
    let [early, late] = [1, 2].map(|number: u32| {
        let before = lab.wide_area_bytes();
        lab.write(&(number - 1).to_string(), "");
        job.wait_for_lines(&format!("batch {number}"), 8);
        lab.wide_area_bytes() - before
    });
    assert!(late < 2 * 100 * CALL_BYTES, "300 calls took {early} bytes, and the next 100 {late}");
    lab.write("2", "");
    job.wait().succeeded();
}

#[test]
fn a_long_reduction_in_place_gives_the_same_bits_in_less_memory_than_its_vector() {
    let (lab, long) = (Lab::up(THREE_DOMAINS), program("long"));
    let at_home = lab.run(&format!("--on home:5 -n 5 {long}")).wait().succeeded();
    for line in at_home.stdout.lines() {
        assert!(line.strip_prefix("grew ").unwrap().parse::<u32>().unwrap() < 30_000, "{at_home}");
    }
    lab.run(&format!("--on home:4,east:1 -n 5 {long}")).wait().succeeded();
}

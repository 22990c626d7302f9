//! Joins, leaves and deaths, from inside the program.

use causeway_harness::{Finished, Lab, Process, eventually, example};

use crate::{program, three_domains};

pub fn start(lab: &Lab, command: impl std::fmt::Display) -> Process {
    start_with(lab, "--elastic=1", command)
}

pub fn start_with(lab: &Lab, options: &str, command: impl std::fmt::Display) -> Process {
    lab.run(&format!("--name j {options} --history h --on home:2,east:1,west:1 -n 4 {command}"))
}

pub fn stop(lab: &Lab, job: Process) -> Finished {
    lab.write("stop", "");
    let finished = job.wait().succeeded();
    lab.check("h");
    finished
}

fn lose_the_last_rank(lab: &Lab, manner: &str) -> Finished {
    let job = start(lab, format!("{} {manner}", program("leaver.c")));
    job.wait_for("ready");
    // The job may end before the command hears that the leave is done.
    lab.resize("leave j 3");
    job.wait()
}

#[test]
fn survivors_learn_what_a_leaver_never_received_or_sent() {
    for manner in ["handler", "code", "collect"] {
        let lab = three_domains();
        lose_the_last_rank(&lab, manner).succeeded().said("leaver: ok");
        lab.check("h");
    }
}

#[test]
fn a_persistent_collective_does_not_leave_the_joiners_out() {
    let lab = three_domains();
    let job = start(&lab, program("persistent.c"));
    job.wait_for("ranks 4");
    lab.resize("join j east:1").done();
    job.wait_for("ranks 5");
    stop(&lab, job);
}

#[test]
fn a_message_between_two_leavers_is_in_the_jobs_report() {
    let lab = three_domains();
    let job = start(&lab, program("unfinished.c"));
    job.wait_for("ready");
    lab.resize("leave j 2-3").done();
    let finished = stop(&lab, job);
    for tag in ["4 bytes with tag 1", "4 bytes with tag 2"] {
        assert_eq!(finished.stderr.matches(tag).count(), 1, "{finished}");
    }
}

#[test]
fn a_leavers_open_send_that_timed_out_is_in_the_jobs_report() {
    let lab = three_domains();
    let options = "--name j --elastic=1 --history h --send-timeout 0.5 --on home:2,east:1 -n 3";
    let job = lab.run(&format!("{options} {}", program("timed_out.c")));
    job.wait_for("ready");
    lab.cut("east");
    lab.write("cut", "");
    eventually("the send times out", || lab.path("ended").exists());
    lab.heal();
    // A resize is refused until the heal has been noticed.
    eventually("rank 2 leaves", || lab.causeway("leave j 2").code == 0);
    let finished = stop(&lab, job);
    assert_eq!(finished.stderr.matches("member m2: Send timed out").count(), 1, "{finished}");
}

#[test]
fn a_returned_message_ends_a_program_that_handles_no_errors() {
    lose_the_last_rank(&three_domains(), "fatal").failed().said("left the job without receiving");
}

#[test]
fn a_joiner_that_communicates_too_early_is_refused_and_the_job_goes_on() {
    let lab = three_domains();
    let job = start(&lab, program("survivors.c"));
    job.wait_for("ranks 4");
    lab.write("eager", "");
    lab.resize("join j west:1").refused();
    job.wait_for("must call MPI_Barrier(MPI_COMM_WORLD) to be admitted");
    stop(&lab, job).said("survivors: ok");
}

#[test]
fn the_next_barrier_drops_dead_ranks_from_the_world() {
    let lab = three_domains();
    let job = start(&lab, program("survivors.c"));
    job.wait_for("ranks 4");
    lab.write("kill-2-of-4", "");
    job.wait_for("ranks 3");
    lab.resize("join j east:3").done();
    job.wait_for("ranks 6");
    lab.write("kill-0-of-6", "");
    job.wait_for("ranks 5");
    lab.write("stop", "");
    job.wait().said("survivors: ok");
    lab.check("h");
}

#[test]
fn each_kind_of_wait_fails_for_survivors_that_have_given_their_step_up() {
    for dies in [true, false] {
        let lab = three_domains();
        let job = start(&lab, program("stranded.c"));
        job.wait_for("ready");
        if dies {
            lab.write("kill", "");
        } else {
            // The job may end before the command hears that the leave is done.
            lab.resize("leave j 3");
        }
        job.wait().succeeded().said("stranded: ok");
        lab.check("h");
    }
}

#[test]
fn a_leavers_sends_are_named_once_though_all_who_saw_it_leave_die_before_their_receiver() {
    let lab = Lab::up("--domain home:3");
    let job = lab.run(&format!("--name j --elastic=1 -n 5 {}", program("unreceived.c")));
    job.wait_for("ranks 5");
    lab.resize("leave j 1").done();
    lab.resize("join j home:7").done();
    for (rank, size) in [(3, 11), (2, 10), (0, 9), (0, 8)] {
        lab.write(&format!("kill-{rank}-of-{size}"), "");
        job.wait_for(&format!("ranks {}", size - 1));
    }
    job.wait_for("with tag 299");
    lab.write("stop", "");
    let ended = job.wait();
    assert_eq!(ended.stderr.matches("for member m1, which has left").count(), 300, "{ended}");
}

#[test]
fn a_leavers_sends_are_named_once_if_their_receiver_dies_before_it_has_gone() {
    // The leaver needs a round trip to hand its list over, and hears of the death meanwhile.
    let lab = Lab::up("--domain home:2 --domain east:1 --rtt-ms 300");
    let hosts = "--hosts home-0:1,east-0:1,home-1:3";
    let job = lab.run(&format!(
        "--name j --elastic=1 --sends buffered {hosts} -n 5 {}",
        program("unreceived.c")
    ));
    job.wait_for("ranks 5");
    lab.write("kill-1-of-4", "");
    lab.resize("leave j 1").done();
    job.wait_for("ranks 3");
    job.wait_for("with tag 299");
    lab.write("stop", "");
    let ended = job.wait();
    assert_eq!(ended.stderr.matches("unknown whether it received").count(), 300, "{ended}");
}

#[test]
fn partitioned_messages_keep_their_order_through_a_join_and_a_leave() {
    let lab = Lab::up("--domain home:2");
    let job = lab.run(&format!("--name j --elastic=1 -n 2 {}", program("pipeline.c")));
    job.wait_for("ranks 2");
    lab.resize("join j home:2").done();
    job.wait_for("ranks 4");
    lab.resize("leave j 2").done();
    job.wait_for("ranks 3");
    lab.write("stop", "");
    let ended = job.wait().succeeded().said("made again 1 times");
    assert_eq!(ended.stderr.matches("finalised without receiving").count(), 1, "{ended}");
    ended.said("with tag 9, partitioned, from m0");
}

#[test]
fn a_job_that_spawns_twice_a_step_is_joined_and_left_from_afar() {
    let lab = three_domains();
    for (name, arguments) in [("plain", ""), ("header", "hand-over")] {
        let spawner = program("spawner.c");
        let job = lab.run(&format!("--name {name} --elastic=1 -n 2 {spawner} {arguments}"));
        job.wait_for("ranks 2");
        lab.resize(&format!("join {name} east:2")).done();
        job.wait_for("ranks 4");
        lab.resize(&format!("join {name} west:1")).done();
        job.wait_for("ranks 5");
        lab.resize(&format!("leave {name} east")).done();
        job.wait_for("ranks 3");
        lab.write(&format!("stop-{name}"), "");
        job.wait().succeeded();
    }
}

#[test]
fn a_spawned_world_ends_while_a_join_waits_for_its_parent() {
    let lab = three_domains();
    let job = start(&lab, program("awaited.c"));
    job.wait_for("waiting");
    let join = lab.spawn_causeway("join j east:1");
    eventually("the join waits for the ranks", || {
        lab.causeway("status").stdout.contains("ranks have not gathered")
    });
    lab.write("dismiss", "");
    join.wait().succeeded().said("epoch 3");
    stop(&lab, job);
}

#[test]
fn survivors_stay_in_step_wherever_in_a_barrier_a_death_falls() {
    let lab = three_domains();
    let line = format!(
        "--name j --elastic=1 --history h --on home:6,east:6,west:6 -n 18 {}",
        program("deaths.c")
    );
    lab.run(&line).wait().said("deaths: ok with 4 ranks");
    lab.check("h");
}

#[test]
fn a_grid_that_is_handed_over_ends_as_if_one_rank_had_computed_it() {
    let lab = three_domains();
    let job = start(&lab, format!("{} --stop-file stop", example("grid")));
    job.wait_for("ranks 4");
    for (resize, ranks) in [("join j east:2 west:3", 9), ("leave j 0-1", 7), ("leave j west", 3)] {
        lab.resize(resize).done();
        job.wait_for(&format!("ranks {ranks}"));
    }
    stop(&lab, job).said("grid: ok");
}

#[test]
fn the_fortran_module_hands_state_over() {
    let lab = three_domains();
    let job = start(&lab, program("hand_over.f90"));
    job.wait_for("epoch 0 ranks 4 tokens 20");
    lab.resize("join j west:2").done();
    job.wait_for("epoch 1 ranks 6 tokens 20");
    lab.resize("leave j home").done();
    job.wait_for("epoch 2 ranks 4 tokens 20");
    stop(&lab, job);
}

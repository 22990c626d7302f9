//! How jobs end.

use std::time::Duration;

use causeway_membership::messages::{ConsoleRequest, FromCommand, LinkEvent, Request};
use causeway_membership::{ConsoleSite, Ending, Exit, Life, Token};
use causeway_wire::local::Stage;
use causeway_wire::{DomainId, Epoch, HostId, Role};

use crate::bench::Bench;

const RUNNING: Option<Stage> = Some(Stage::Running);
const FINALIZING: Option<Stage> = Some(Stage::Finalizing);

#[test]
fn a_fixed_size_job_ends_with_its_first_failure_and_names_it() {
    let cases = [
        (RUNNING, Some(Exit::Signal(11)), 139, "was killed by signal 11"),
        (RUNNING, Some(Exit::Code(0)), 1, "exited without calling MPI_Finalize"),
        (Some(Stage::Aborted(7)), None, 7, "aborted the job with code 7"),
        (Some(Stage::Aborted(256)), None, 1, "aborted the job with code 256"),
        (None, Some(Exit::Code(0)), 1, "exited without calling MPI_Init, which other ranks did"),
        (None, Some(Exit::NotStarted("no such file".into())), 127, "could not start: no such file"),
    ];
    for (stage, exit, code, cause) in cases {
        let mut bench = Bench::new(false);
        bench.ranks[1] = (stage, exit);
        bench.settle();
        assert_eq!(
            (bench.job().life(), bench.job().exit_code()),
            (Life::Closed(Ending::Failed), code)
        );
        assert_eq!(bench.job().failure(), Some(format!("rank 1 (m1) on node-1 {cause}")));
    }
}

#[test]
fn a_nodes_words_reach_the_log_cut_short() {
    let mut bench = Bench::new(false);
    bench.ranks[1] = (None, Some(Exit::NotStarted("é".repeat(1 << 20))));
    bench.settle();
    assert_eq!(bench.job().failure().unwrap().matches('é').count(), 1000);
}

#[test]
fn programs_that_never_use_mpi_just_exit() {
    let mut bench = Bench::new(false);
    bench.ranks = [(None, Some(Exit::Code(0))), (None, None)];
    bench.pass(1);
    assert_eq!(bench.job().life(), Life::Running);
    bench.ranks[1].1 = Some(Exit::Code(0));
    bench.settle();
    assert_eq!((bench.job().life(), bench.job().exit_code()), (Life::Closed(Ending::Finished), 0));
}

#[test]
fn a_status_after_finalize_is_the_jobs_and_kills_nobody() {
    for (exit, code) in [(Exit::Code(5), 5), (Exit::Terminated, 143), (Exit::KilledLeftovers, 1)] {
        let mut bench = Bench::new(false);
        bench.ranks = [(FINALIZING, None), (FINALIZING, None)];
        bench.settle();
        bench.ranks[0].1 = Some(exit);
        bench.settle();
        assert_eq!(
            (bench.job().life(), &bench.ranks[1].1),
            (Life::Ending(Ending::Finished), &None)
        );
        bench.ranks[1].1 = Some(Exit::Code(0));
        bench.settle();
        assert_eq!((bench.job().is_closed(), bench.job().exit_code()), (true, code));
    }
}

#[test]
fn a_node_lost_after_finalize_fails_the_job_only_if_its_rank_had_not_exited() {
    for elastic in [false, true] {
        for (exit, code) in [(Some(Exit::Code(0)), 0), (None, 1)] {
            let mut bench = Bench::new(elastic);
            bench.ranks = [(FINALIZING, None), (FINALIZING, exit)];
            bench.pass(1);
            bench.node_speaks = false;
            // The node's last report is then of an older version.
            bench.ask(Token(1), false, Request::Signal(bench.job().id(), 10));
            bench.pass(15);
            assert_eq!((bench.job().hosts().len(), &bench.ranks[0].1), (1, &None));
            bench.ranks[0].1 = Some(Exit::Code(0));
            bench.settle();
            assert_eq!((bench.job().is_closed(), bench.job().exit_code()), (true, code));
        }
    }
}

#[test]
fn a_new_leader_knows_from_the_log_that_a_node_had_finished() {
    let mut bench = Bench::new(false);
    bench.ranks = [(FINALIZING, None), (FINALIZING, Some(Exit::Code(0)))];
    bench.pass(1);
    bench.node_speaks = false;
    bench.restart_leader_and_relays();
    bench.pass(15);
    bench.ranks[0].1 = Some(Exit::Code(0));
    bench.settle();
    assert_eq!((bench.job().is_closed(), bench.job().exit_code()), (true, 0));
}

#[test]
fn an_elastic_job_outlives_a_rank_but_succeeds_only_if_the_program_was_not_at_fault() {
    for (exit, code) in [(Exit::Signal(9), 0), (Exit::Signal(6), 134), (Exit::Code(2), 2)] {
        let mut bench = Bench::new(true);
        bench.ranks[1].1 = Some(exit);
        bench.settle();
        assert_eq!((bench.job().life(), bench.job().epoch()), (Life::Running, Epoch(1)));
        assert_eq!(bench.job().exit_code(), code);
    }
}

#[test]
fn a_silent_node_is_lost_but_not_while_its_domain_is_cut_off() {
    let mut bench = Bench::new(false);
    bench.node_speaks = false;
    bench.pass(9);
    assert_eq!(bench.job().life(), Life::Running);
    bench.pass(3);
    assert!(bench.job().failure().unwrap().contains("node-1 was lost"));

    let mut bench = Bench::new(false);
    (bench.node_speaks, bench.is_linked) = (false, false);
    bench.pass(100);
    assert_eq!(bench.job().life(), Life::Running);
    // The relay may have been the one that was unplugged, so the node gets its whole time-out.
    bench.is_linked = true;
    bench.pass(9);
    assert_eq!(bench.job().life(), Life::Running);
    bench.pass(4);
    assert!(bench.job().is_closed());
}

#[test]
fn observers_that_were_paused_restart_their_timers() {
    let mut bench = Bench::new(false);
    (bench.node_speaks, bench.console_speaks) = (false, false);
    bench.now += Duration::from_secs(3600);
    bench.pass(9);
    assert_eq!(bench.job().life(), Life::Running);
}

#[test]
fn a_job_ends_when_its_console_is_gone() {
    let mut bench = Bench::new(false);
    bench.console_speaks = false;
    bench.pass(29);
    assert_eq!(bench.job().life(), Life::Running);
    bench.pass(2);
    assert_eq!(bench.job().life(), Life::Closed(Ending::ConsoleLost));
}

#[test]
fn only_a_detached_job_s_silent_console_gives_way_and_only_to_one_standby() {
    for spool in [None, Some("/spool".into())] {
        let (mut bench, is_detached) = (Bench::new(false), spool.is_some());
        let (id, first) = (bench.job().id(), bench.job().console());
        let site = ConsoleSite { host_name: "login".into(), node: None, spool };
        let request = Request::Console(id, ConsoleRequest::Claim(site));
        bench.ask(Token(1), false, request.clone());
        let standbys = ["a", "b"].map(|name| HostId::new(DomainId::HOME, Role::Operator, name));
        let claim = |bench: &mut Bench| {
            for standby in standbys {
                let claim = FromCommand::Request {
                    token: Token(2),
                    repeated: false,
                    request: request.clone(),
                };
                bench.coordinator.handle_command(standby, LinkEvent::Up, bench.now);
                bench.coordinator.handle_command(standby, LinkEvent::Message(claim), bench.now);
            }
            bench.settle();
            bench.job().console()
        };
        bench.pass(5);
        assert_eq!(claim(&mut bench), first);
        bench.console_speaks = false;
        bench.pass(4);
        assert_eq!(claim(&mut bench), if is_detached { standbys[0] } else { first });
    }
}

#[test]
fn a_live_connection_speaks_for_a_busy_agent_but_not_for_ever() {
    let mut bench = Bench::new(false);
    bench.pass(1);
    bench.node_speaks = false;
    for second in 0..80 {
        assert!(second > 60 || bench.job().death_count() == 0);
        bench.aggregators[1].hear_connection(crate::bench::node(1).id, bench.now);
        bench.pass(1);
    }
    assert_eq!(bench.job().death_count(), 1);
}

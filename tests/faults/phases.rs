//! Each victim, struck in each way, in each phase of each kind of resize.

use causeway_harness::{Lab, Process, Signal, Witness, eventually};

use crate::cluster::{self, BRIEFLY, SPREAD};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Join,
    Leave,
    Move,
    /// A move of a job that has a snapshot, and so must outlive its nodes.
    ProtectedMove,
}

#[derive(Clone, Copy, PartialEq)]
enum Victim {
    Relay,
    Leader,
    /// The agent alone, on the node that a rank joins, leaves or moves from.
    Agent,
    Command,
    /// The joiner or the leaver itself.
    Rank,
    /// All of the node that a rank joins, leaves or moves from.
    Node,
    NewNode,
}

#[derive(Clone, Copy, PartialEq)]
enum Blow {
    /// It stays dead until the resize command has ended.
    Kill,
    Pause,
    Restart,
}

impl Kind {
    fn name(self) -> &'static str {
        ["join", "leave", "move", "move"][self as usize]
    }

    fn line(self) -> &'static str {
        ["join job west:1", "leave job 3", "move job 3:west-1", "move job 3:west-1"][self as usize]
    }

    fn node(self) -> &'static str {
        if self == Self::Join { "west-1" } else { "east-1" }
    }
}

fn case(kind: Kind, phase: &str, victim: Victim, blow: Blow) {
    let lab = cluster::lab();
    let options = match kind {
        Kind::Join | Kind::Leave => "--elastic=1",
        Kind::Move => "--snapshots off",
        Kind::ProtectedMove => "",
    };
    let witness = Witness::start(&lab, "job", &format!("{options} {SPREAD}"));
    if kind == Kind::ProtectedMove {
        cluster::protect(&lab);
    }
    let host = match victim {
        Victim::Relay => format!("{}-relay-0", &kind.node()[..4]),
        Victim::Leader => cluster::leader(&lab),
        Victim::NewNode => "west-1".to_owned(),
        _ => kind.node().to_owned(),
    };
    cluster::slow_down(&lab);
    let command = cluster::resize_until(&lab, kind.line(), phase);
    let left_dead = strike(&lab, &command, &host, victim, blow);
    let outcome = command.wait();
    cluster::speed_up(&lab);
    if left_dead {
        lab.start(&host);
    }
    let committed = cluster::took_effect(&lab, kind.name(), &outcome);

    let deadly = match victim {
        _ if kind == Kind::ProtectedMove => false,
        Victim::Relay | Victim::Leader | Victim::Command => false,
        // An agent that stays away for the node time-out takes its ranks with it.
        Victim::Agent => blow == Blow::Kill,
        Victim::Rank => blow != Blow::Pause,
        Victim::Node if kind == Kind::Move && outcome.code == 0 => false,
        Victim::NewNode if !committed => false,
        Victim::Node | Victim::NewNode => blow != Blow::Pause,
    };
    if !deadly {
        assert!([0, 3, 4].contains(&outcome.code) || victim == Victim::Command, "{outcome}");
        return cluster::recovers(&lab, witness);
    }
    if kind == Kind::Move {
        ends_truthfully(&lab, witness, &host);
    } else {
        let died = goes_on_without_the_dead(&lab, witness);
        assert!(kind != Kind::Leave || died == 0 || outcome.code != 0, "{outcome}");
    }
    lab.assert_daemons_survived();
}

/// The command is killed and typed again, while its first request may still be on its way to an epoch.
fn repeat_the_command(kind: Kind, phase: &str) {
    let lab = cluster::lab();
    let witness = Witness::start(&lab, "job", &format!("--elastic=1 {SPREAD}"));
    cluster::slow_down(&lab);
    cluster::resize_until(&lab, kind.line(), phase).signal(Signal::KILL);
    let second = lab.resize(kind.line()).0;
    cluster::speed_up(&lab);
    cluster::settle(&lab, "job");
    // A request that is killed after its decision has its epoch all the same.
    let by_first = usize::from(phase == "adopting")..=1;
    let by_second = match second.code {
        0 => 1..=1,
        4 => 0..=1,
        _ => 0..=0,
    };
    let possible = by_first.start() + by_second.start()..=by_first.end() + by_second.end();
    let made = lab.epochs("job").len() - 1;
    assert!(possible.contains(&made), "{made} epochs, and {second}");
    cluster::recovers(&lab, witness);
}

/// Says whether the host's daemon is left dead.
fn strike(lab: &Lab, command: &Process, host: &str, victim: Victim, blow: Blow) -> bool {
    match (victim, blow) {
        (Victim::Command, Blow::Pause) => {
            command.signal(Signal::TSTP);
            std::thread::sleep(BRIEFLY);
            command.signal(Signal::CONT);
        }
        (Victim::Command, _) => command.signal(Signal::KILL),
        (Victim::Rank, _) => {
            let signal = if blow == Blow::Pause { "STOP" } else { "KILL" };
            eventually("the rank is struck", || {
                lab.signal_named(host, "witness", signal) || !command.is_running()
            });
            if blow == Blow::Pause {
                std::thread::sleep(BRIEFLY);
                lab.signal_named(host, "witness", "CONT");
            }
        }
        (Victim::Agent, Blow::Pause) => {
            lab.pause_daemon(host);
            std::thread::sleep(BRIEFLY);
            lab.resume(host);
        }
        (_, Blow::Pause) => cluster::pause_for(lab, host, BRIEFLY),
        (_, Blow::Kill | Blow::Restart) => {
            if victim == Victim::Agent {
                lab.kill_daemon(host)
            } else {
                lab.kill(host)
            }
            if blow == Blow::Kill {
                return true;
            }
            lab.start(host);
        }
    }
    false
}

/// A fixed-size job either never needed what died, or fails and names the place.
fn ends_truthfully(lab: &Lab, witness: Witness, host: &str) {
    let (ending, testimony) = witness.end();
    if ending.code == 0 {
        assert_eq!((testimony.finalised, testimony.died, testimony.errors), (5, 0, 0), "{ending}");
    } else {
        ending.said(host);
    }
    lab.wait_until_nodes_are_empty();
}

/// Gives the number of processes that died, by their own records.
fn goes_on_without_the_dead(lab: &Lab, witness: Witness) -> usize {
    witness.progresses();
    cluster::settle(lab, "job");
    lab.resize("join job home:1").done();
    witness.has_ranks(lab.seats("job").len());
    let has_failure_epoch =
        lab.causeway("--json epochs job").succeeded().stdout.contains("\"failure\"");
    let (ending, testimony) = witness.end();
    // A leaver may have died with its files unwritten, and no survivor makes up for that.
    assert!(!ending.stderr.contains("causeway: departing member"), "it is forgiven: {ending}");
    if ending.stderr.contains("failed: departing member")
        || testimony.died > 0 && !has_failure_epoch
    {
        assert!([1, 137].contains(&ending.code), "{ending}");
        ending.said("failed: departing member");
    } else {
        ending.succeeded();
    }
    assert!(testimony.died <= 1 && testimony.finalised >= 5, "{testimony:?}");
    testimony.died
}

/// The cases that every run of the tests includes: each victim and each phase at least once.
macro_rules! always {
    ($($name:ident: $kind:ident $phase:literal $victim:ident $blow:ident;)*) => {$(
        #[test]
        fn $name() {
            case(Kind::$kind, $phase, Victim::$victim, Blow::$blow);
        }
    )*};
}

always! {
    a_join_outlives_its_relay: Join "preparing" Relay Kill;
    a_join_outlives_its_command: Join "staging" Command Kill;
    a_job_outlives_a_joiner_that_dies_as_it_is_admitted: Join "adopting" Rank Kill;
    a_job_outlives_a_leaver_that_dies_in_the_barrier: Leave "preparing" Rank Kill;
    a_leave_outlives_a_restart_of_the_leavers_agent: Leave "adopting" Agent Restart;
    a_move_outlives_the_leading_registrar: Move "preparing" Leader Kill;
    a_mover_outlives_a_restart_of_its_new_node: Move "preparing" NewNode Restart;
    a_protected_mover_outlives_its_old_node: ProtectedMove "preparing" Node Kill;
    a_mover_outlives_a_pause_of_its_old_node: Move "adopting" Node Pause;
}

/// Makes a test named `phases::KIND::PHASE::CASE` for each case in each phase.
macro_rules! matrix {
    ($module:ident, $kind:ident, [$($phase:ident),*], $own:tt) => {
        mod $module {
            $(matrix!(@phase $phase, $kind, $own);)*
        }
    };
    (@phase $phase:ident, $kind:ident, [$($own:tt)*]) => {
        mod $phase {
            matrix!(@cases $phase, $kind,
                kill_relay Relay Kill, pause_relay Relay Pause, restart_relay Relay Restart,
                kill_leader Leader Kill, pause_leader Leader Pause, restart_leader Leader Restart,
                kill_agent Agent Kill, pause_agent Agent Pause, restart_agent Agent Restart,
                kill_node Node Kill, pause_node Node Pause, restart_node Node Restart,
                kill_command Command Kill, pause_command Command Pause,
                $($own)*
            );

            #[test]
            #[ignore = "part of the full matrix"]
            fn restart_command() {
                crate::phases::repeat_the_command(crate::phases::Kind::$kind, stringify!($phase));
            }
        }
    };
    (@cases $phase:ident, $kind:ident, $($name:ident $victim:ident $blow:ident),*) => {$(
        #[test]
        #[ignore = "part of the full matrix"]
        fn $name() {
            use crate::phases::{Blow, Kind, Victim, case};
            case(Kind::$kind, stringify!($phase), Victim::$victim, Blow::$blow);
        }
    )*};
}

matrix!(join, Join, [staging, preparing, adopting], [kill_joiner Rank Kill, pause_joiner Rank Pause]);
// A leave has nothing to stage.
matrix!(leave, Leave, [preparing, adopting], [kill_leaver Rank Kill, pause_leaver Rank Pause]);
matrix!(moves, Move, [staging, preparing, adopting], [
    kill_new_node NewNode Kill, pause_new_node NewNode Pause, restart_new_node NewNode Restart
]);
matrix!(protected_moves, ProtectedMove, [staging, preparing, adopting], [
    kill_new_node NewNode Kill, pause_new_node NewNode Pause, restart_new_node NewNode Restart
]);

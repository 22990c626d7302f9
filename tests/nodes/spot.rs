//! `watch-spot`, against a stand-in for the clouds' metadata services on each lab host's own loopback.

use causeway_harness::{Lab, Process, Signal, repository};

use crate::{ensemble, finish, nodes, outside};

/// Every watcher in the tests is given this, so none asks a real service.
pub const MOCK: &str = "--metadata http://127.0.0.1:8169";

pub fn start_mock(lab: &Lab, node: &str) -> Process {
    let (script, notice) = (repository().join("tests/nodes/metadata.py"), outside(lab, node));
    let mock = lab.spawn(node, &format!("python3 {} 8169 {}", script.display(), notice.display()));
    mock.wait_for("listening");
    mock
}

pub fn give_notice(lab: &Lab, node: &str) {
    crate::write_script(&outside(lab, node), "");
}

#[test]
fn each_clouds_notice_drains_its_machine_and_nothing_else_does() {
    let lab = Lab::up("--domain home:1 --domain east:4 --rtt-ms 10");
    let job = ensemble(&lab, "--name j --on east:4", 4);
    let clouds = [
        ("east-0", "aws", "instance-action 404"),
        ("east-1", "google", "preempted 200"),
        ("east-2", "azure", "scheduledevents"),
    ];
    let watch = |node, options: &str| {
        lab.spawn(
            node,
            &format!("env ALL_PROXY=http://127.0.0.1:1 causeway watch-spot {MOCK} {options}"),
        )
    };
    let watchers = clouds.map(|(node, cloud, _)| watch(node, cloud));
    for watcher in &watchers {
        watcher.wait_until("it finds no service", || watcher.stderr().contains("trying on"));
    }
    watch("east-3", "aws --once").wait().exited(1).said("cannot ask");

    let mocks = clouds.map(|(node, ..)| start_mock(&lab, node));
    mocks.iter().zip(clouds).for_each(|(mock, (.., poll))| drop(mock.wait_for_lines(poll, 2)));
    watch("east-1", "google --once").wait().succeeded();
    assert_eq!(lab.epochs("j").len(), 1);
    assert!(watchers.iter().all(Process::is_running));

    clouds.iter().for_each(|(node, ..)| give_notice(&lab, node));
    for (watcher, (node, ..)) in watchers.iter().zip(clouds) {
        watcher.wait_for("free to switch off");
        assert!(watcher.is_running());
        lab.kill(node);
    }
    assert_eq!(nodes(&lab, "j"), ["east-3"; 4]);

    // The whole file appears at once, lest the mock take an empty one for an eviction.
    let announce = |kind: &str| {
        std::fs::write(outside(&lab, "draft"), kind).unwrap();
        std::fs::rename(outside(&lab, "draft"), outside(&lab, "east-3")).unwrap();
    };
    let _mock = start_mock(&lab, "east-3");
    let kinds: [(_, &[_]); 3] = [
        ("azure", &[("freeze", "Freeze"), ("reboot", "Reboot")]),
        ("google", &[("maintenance", "TERMINATE_ON_HOST"), ("shutdown", "PENDING_STOP")]),
        (
            "aws",
            &[
                ("rebalance", "rebalance"),
                ("hibernate", "hibernate"),
                ("maintenance", "instance-stop"),
                ("scale-in", "Terminated"),
            ],
        ),
    ];
    // One watcher outlasts all of a cloud's notices, and opens the node again after each.
    for (cloud, notices) in kinds {
        let watcher = watch("east-3", cloud);
        for (count, (kind, word)) in (1..).zip(notices) {
            announce(kind);
            watcher.wait_for_lines("free to switch off", count);
            assert!(watcher.stderr().contains(&format!("notice: {word}")), "{}", watcher.stderr());
            assert_eq!(nodes(&lab, "j"), ["home-0"; 4]);
            std::fs::remove_file(outside(&lab, "east-3")).unwrap();
            watcher.wait_until("the node is open again", || {
                !lab.causeway("status").stdout.contains("drained: east-3")
            });
            lab.resize("move j 0:east-3").done();
        }
        watcher.signal(Signal::TERM);
        watcher.wait();
    }
    announce("eviction");
    watch("east-3", "aws --once").wait().succeeded().said("free to switch off");
    assert_eq!(nodes(&lab, "j"), ["home-0"; 4]);
    finish(&lab, &job);
}

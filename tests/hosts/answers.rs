//! Every way to ask about hosts gives one answer, for life.

use causeway_harness::Lab;

use crate::Stepper;

/// Each domain knows only its own nodes' names, and asks no name server.
fn lab() -> Lab {
    let lab = Lab::up("--domain home:3 --domain east:1 --rtt-ms 10 --private-files .");
    let sources = lab.path("../nsswitch.conf");
    std::fs::write(
        &sources,
        "passwd: files
group: files
hosts: files
",
    )
    .unwrap();
    for host in ["home-login", "home-0", "home-1", "home-2", "east-0"] {
        lab.exec(host, &format!("mount --bind {} /etc/nsswitch.conf", sources.display()))
            .succeeded();
    }
    lab
}

fn start(lab: &Lab, name: &str, line: &str) -> Stepper {
    Stepper::start(lab, "answers", &format!("--name {name} --genv HOSTNAME=login {line}"))
}

/// Takes a step, and gives each rank's `HOST@NODE`.
#[track_caller]
fn look(job: &mut Stepper) -> String {
    job.step();
    job.run.lines_with("@").pop().expect("each step prints them")
}

#[test]
fn hosts_outlast_moves_and_rollbacks() {
    let lab = lab();
    let line = "--hosts home-0:3,home-1,east-0,home-2 -n 5 PROGRAM";
    let hosts = [
        ("whole", "", ["home-0", "home-0", "home-0", "home-1", "east-0"]),
        (
            "small",
            "--ranks-per-host 2",
            ["home-0-h0", "home-0-h0", "home-0-h2", "home-1-h3", "east-0-h4"],
        ),
    ];
    let mut jobs = hosts.map(|(name, option, hosts)| {
        let mut job = start(&lab, name, &format!("{option} {line}"));
        let expected = move |lab: &Lab| {
            let places = hosts.iter().zip(lab.seats(name));
            Vec::from_iter(places.map(|(host, seat)| format!("{host}@{}", seat.node))).join(" ")
        };
        assert_eq!(look(&mut job), expected(&lab));
        lab.resize(&format!("move {name} 1:east-0 2:home-1 4:home-0")).done();
        assert_eq!(look(&mut job), expected(&lab));
        lab.causeway(&format!("snapshot {name}")).succeeded();
        (job, expected)
    });
    lab.kill("home-1");
    for (job, expected) in &mut jobs {
        job.run.wait_for("runs again");
        assert_eq!(look(job), expected(&lab));
    }
    jobs.into_iter().for_each(|(job, _)| job.finish());
}

#[test]
fn a_spawned_rank_shares_a_whole_node_and_no_small_host() {
    let lab = lab();
    for (name, option, expected) in [
        ("whole", "", "home-0@home-0 home-0@home-0 home-0@home-0"),
        ("small", "--ranks-per-host 2", "home-0-h0@home-0 home-0-h1@home-0 home-0-h1@home-0"),
    ] {
        let mut job = start(&lab, name, &format!("{option} --hosts home-0 -n 1 PROGRAM 2"));
        assert_eq!(look(&mut job), expected);
        job.finish();
    }
}

#[test]
fn a_joiner_shares_the_host_that_began_on_its_node() {
    let lab = lab();
    let mut job = start(&lab, "j", "--elastic=1 --genv GROWS=1 --hosts home-0 -n 2 PROGRAM");
    lab.resize("move j 1:east-0").done();
    let joining = lab.spawn_causeway("join j home-0:1 east-0:1");
    while joining.is_running() {
        job.step();
    }
    joining.wait().succeeded();
    assert_eq!(look(&mut job), "home-0@home-0 home-0@east-0 home-0@home-0 east-0@east-0");
    job.finish();
}

#[test]
fn a_wrapper_that_clears_the_environment_changes_no_answer() {
    let lab = lab();
    let clear = r#"exec env -i GROWS=1 HOSTNAME="$(uname -n)" PATH="$PATH" "$@""#;
    lab.write("clear", clear);
    let mut job = start(&lab, "j", "--ranks-per-host 1 --hosts home-0 -n 2 sh clear PROGRAM");
    assert_eq!(look(&mut job), "home-0-h0@home-0 home-0-h1@home-0");
    job.finish();
}

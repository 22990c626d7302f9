//! What an operator sees of a cluster. The scripts beside this file test how it is installed.

mod monitoring;
mod reader;

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use causeway_harness::{Lab, Process, compile, eventually};

/// Quotes and braces mean something in a metric's labels, and a dollar in a shell.
const NAME: &str = r#"a"b{$c}"#;

/// A job whose rank 0 waits for a message that never comes.
fn stuck_job(lab: &Lab) -> Process {
    let program = compile("tests/site/stuck.c");
    let job = lab.run(&format!("--name '{NAME}' --on home:2,east:2 -n 4 {program}"));
    job.wait_for_lines("ready", 4);
    job
}

/// The words of the first line that starts with `start`.
fn row(text: &str, start: &str) -> String {
    let line = text.lines().find(|line| line.starts_with(start)).unwrap_or_default();
    Vec::from_iter(line.split_whitespace()).join(" ")
}

#[test]
fn status_and_top_show_a_stuck_rank_and_then_a_cut() {
    let lab = Lab::up("--domain home:2 --domain east:1 --relays 1");
    let _job = stuck_job(&lab);
    let show = |line: &str| lab.causeway(line).stdout;
    eventually("rank 0 is seen to wait", || {
        row(&show("top j1 --count 1"), "0 ").contains("rank 3 of MPI_COMM_WORLD, tag 7")
    });
    let status = lab.causeway("status").succeeded().said("Wide-area bytes sent").stdout;
    assert_eq!(row(&status, NAME), format!("{NAME} j1 running 0 4 east 2/1, home 2/2"));

    lab.cut("east");
    eventually("the cut shows, with the ranks behind it", || {
        let status = show("status j1");
        row(&status, "east  ").starts_with("east cut off 0 0 0 B 2 ")
            && row(&status, "home > east").starts_with("home > east 0/1 - - ")
            && row(&status, "2-3") == "2-3 (cut off)"
    });
}

#[test]
fn the_leading_registrar_counts_nodes_and_ranks_for_prometheus() {
    let lab = Lab::up("--domain home:2 --domain east:1 --relays 1 --registrars 1");
    let _job = stuck_job(&lab);
    let lines = [
        r#"causeway_domain_nodes{domain="home"} 2"#,
        r#"causeway_job_ranks{id="j1",name="a\"b{$c}",domain="east"} 2"#,
    ];
    eventually("the metrics are complete", || {
        let line = "curl --silent --noproxy * http://127.0.0.1:7412/metrics";
        let metrics = lab.exec("home-registrar-0", line).stdout;
        lines.iter().all(|line| metrics.contains(line))
    });
}

#[test]
fn an_agent_tells_prometheus_what_a_stuck_rank_waits_for() {
    let lab = Lab::up("--domain home:1 --domain east:1 --relays 1 --registrars 1");
    let _job = stuck_job(&lab);
    let rank = r#"{id="j1",job="a\"b{$c}",member="m0",rank="0""#;
    let stuck = format!(r#"causeway_rank_stuck{rank},waits_for="a receive from rank 3 of"#);
    let scrape = || lab.exec("home-0", "curl --silent --noproxy * http://127.0.0.1:7410/metrics");
    eventually("rank 0 is stuck", || scrape().stdout.contains(&stuck));
    let age = row(&scrape().stdout, &format!("causeway_rank_waiting_seconds{rank}"));
    assert!(age.split_once(' ').unwrap().1.parse::<f64>().unwrap() >= 5.0);
}

#[test]
fn any_bytes_reach_a_remote_rank_unchanged_and_no_secret_reaches_a_log() {
    let lab = Lab::up("--domain home:1 --domain east:1 --relays 1 --registrars 1 --rtt-ms 4");
    let daemons = ["home-registrar-0", "home-relay-0", "east-relay-0", "east-0"];
    for host in daemons {
        lab.kill(host);
        let mut start = lab.lab_command("start");
        start.arg(host).env("CAUSEWAY_LOG", "trace");
        Process::start(start).wait().succeeded();
    }
    lab.wait_until_ready();

    let odd = OsStr::from_bytes(b"\n\r\x1b[0m\xff `x` $(y) '\"\\");
    lab.write("show", r#"printf %s "$1$ODD" >shown"#);
    let mut run = lab.command("home-login", "causeway run --on east:1 -n 1 sh show");
    run.arg(odd).env("ODD", odd).env("PASSWORD", "correct-horse");
    Process::start(run).wait().succeeded();
    assert_eq!(fs::read(lab.path("shown")).unwrap(), odd.as_bytes().repeat(2));
    lab.causeway("run --name 'two\nlines' -n 1 true").failed().said("control character");

    let root = lab.directory().path();
    let mut secrets = vec!["correct-horse".to_owned()];
    for file in ["home/registrar", "home/relay", "home/operator", "east/relay", "east/agent"] {
        let text =
            fs::read_to_string(root.join(format!("cluster/credentials/{file}.pem"))).unwrap();
        let mut lines = text.lines().skip_while(|line| !line.contains("BEGIN PRIVATE KEY"));
        secrets.push(lines.nth(1).unwrap().to_owned());
    }
    let stored = fs::read(root.join("hosts/home-registrar-0/state/log")).unwrap();
    let logs = daemons.map(|host| lab.log(host)).concat() + &String::from_utf8_lossy(&stored);
    assert!(logs.contains("TRACE") || logs.contains("DEBUG"), "the daemons log little");
    assert!(secrets.iter().all(|secret| !logs.contains(secret)));
}

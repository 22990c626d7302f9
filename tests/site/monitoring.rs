//! Metrics, alert rules, events, `top`, `logs` and the reader's credentials.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use causeway_harness::{Finished, Lab, Process, compile, eventually};
use serde_json::Value;

use crate::row;

const ROOT: &str = env!("CARGO_MANIFEST_DIR");

/// A job `model` with rank 0 and 1 on east's first two nodes, which ends with the file `end`.
fn burst(lab: &Lab, options: &str) -> Process {
    lab.write("settings", "1");
    let program = compile("tests/site/watched.c");
    let job = lab.run(&format!("--name model --feed end {options} -n 2 {program}"));
    eventually("the job makes calls", || {
        let report = lab.causeway("report model --json").stdout;
        serde_json::from_str::<Value>(&report).is_ok_and(|it| it["phases"][0]["speed"] == 1.0)
    });
    lab.causeway("move model 0:east-0 1:east-1").succeeded();
    job
}

/// Puts `top` before the cluster file's tables, and `bottom` after them.
fn configure(lab: &Lab, top: &str, bottom: &str) {
    let (file, draft) = (lab.directory().cluster_file(), lab.directory().cluster().join("draft"));
    let text = fs::read_to_string(&file).unwrap();
    let tables = &text[text.find("[[domain]]").unwrap()..];
    fs::write(&draft, format!("{top}\n{tables}\n{bottom}\n")).unwrap();
    fs::rename(draft, file).unwrap();
}

fn on_event(lab: &Lab, script: &str) -> String {
    format!(r#"on_event = ["/bin/sh", "-c", '{script}', {:?}]"#, lab.path("../events"))
}

fn events(lab: &Lab) -> Vec<Value> {
    let text = fs::read_to_string(lab.path("../events")).unwrap_or_default();
    text.split_inclusive('\n')
        .filter(|it| it.ends_with('\n'))
        .map(|it| it.parse().unwrap())
        .collect()
}

#[track_caller]
fn await_event(lab: &Lab, kind: &str) -> Value {
    let find = || events(lab).into_iter().find(|it| it["event"] == kind);
    eventually(&format!("`on_event` has had a {kind}"), || find().is_some());
    find().unwrap()
}

/// Runs short jobs until the leader, which reads its file every second, tells of one.
fn await_listening(lab: &Lab) {
    eventually("`on_event` is heeded", || {
        lab.causeway("run --name probe -n 1 true").succeeded();
        !events(lab).is_empty()
    });
}

fn get(lab: &Lab, host: &str, url: &str) -> String {
    lab.exec(host, &format!("curl --silent --noproxy * {url}")).stdout
}

fn promtool(arguments: &[&str]) -> Finished {
    let mut command = Command::new("promtool");
    command.args(arguments).current_dir(ROOT);
    Process::start(command).wait()
}

fn shipped(file: &str) -> String {
    fs::read_to_string(format!("{ROOT}/packaging/monitoring/{file}")).unwrap()
}

#[test]
fn each_alert_rule_fires_for_its_fault_alone() {
    promtool(&["test", "rules", "tests/site/alerts.yml"]).succeeded();
    let cases = fs::read_to_string(format!("{ROOT}/tests/site/alerts.yml")).unwrap();
    for alert in shipped("alerts.yml").lines().filter_map(|line| line.split_once("- alert: ")) {
        assert!(cases.contains(&format!("\"{}\"", alert.1)), "nothing makes {} fire", alert.1);
    }
}

#[test]
fn prometheus_has_every_metric_of_the_dashboard_and_the_rules_and_alerts_to_a_cut() {
    let lab = Lab::up("--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 4");
    configure(&lab, "", "[nodes.east]\nprice_per_node_hour = 2");
    let config = format!(
        "global: {{scrape_interval: 9s, scrape_timeout: 9s, evaluation_interval: 1s}}\n\
         rule_files: [{ROOT}/packaging/monitoring/alerts.yml]\n\
         scrape_configs: [{{job_name: causeway, static_configs: [{{targets: ['127.0.0.1:7412']}}]}}]\n"
    );
    lab.write("../prometheus.yml", &config);
    let host = "home-registrar-0";
    let (config, data) = (lab.path("../prometheus.yml"), lab.path("../prometheus"));
    let line = format!(
        "prometheus --config.file {config:?} --storage.tsdb.path {data:?} --web.listen-address 127.0.0.1:9090"
    );
    let _prometheus = lab.spawn(host, &line);
    let ask = |question: &str| get(&lab, host, &format!("http://127.0.0.1:9090/api/v1/{question}"));

    lab.causeway("run --name broken -n 1 false").failed();
    let job = burst(&lab, "");
    lab.causeway("set model --until 3600").succeeded();
    let texts = shipped("alerts.yml") + &shipped("dashboard.json");
    let words = texts.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    let mut wanted = BTreeSet::from_iter(words.filter(|it| it.starts_with("causeway_")));
    // A series is absent while its key is null. These need a fault, so their keys are looked for instead.
    let mut status = lab.causeway("status --json").json();
    status["report"] = lab.causeway("report model --json").json();
    for (name, key) in [
        ("causeway_report_burst_overrun", "/report/burst/overrun"),
        ("causeway_report_burst_ended", "/report/burst/ended"),
        ("causeway_status_overflow", "/overflow"),
        ("causeway_status_job_pending_seconds", "/jobs/0/pending"),
        ("causeway_status_job_snapshots_trouble", "/jobs/0/snapshots/trouble"),
    ] {
        assert!(wanted.remove(name) && status.pointer(key).is_some(), "{name}");
    }
    for name in wanted {
        eventually(name, || ask("label/__name__/values").contains(&format!("\"{name}\"")));
    }
    let dashboard: Value = shipped("dashboard.json").parse().unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let query = target["expr"].as_str().unwrap().replace("$job", "model");
            let line = format!("query --data-urlencode 'query={query}'");
            eventually(&query, || ask(&line).contains(r#""value":"#));
        }
    }

    let has_alert = |name| ask("alerts").contains(&format!(r#""alertname":"Causeway{name}""#));
    eventually("the failed job is an alert", || has_alert("JobFailed"));
    assert!(!has_alert("DomainIsCutOff"));
    lab.cut("east");
    eventually("the cut is an alert", || has_alert("DomainIsCutOff"));
    lab.heal();
    eventually("the alert has passed", || !has_alert("DomainIsCutOff"));

    lab.write("end", "");
    job.wait().succeeded();
}

#[test]
fn a_cut_is_announced_told_and_reported_across_a_change_of_leader() {
    let lab = Lab::up("--domain home:2 --domain east:2 --relays 1 --registrars 3 --rtt-ms 4");
    configure(&lab, &format!("{}\nstall_seconds = 5", on_event(&lab, r#"cat >>"$0""#)), "");
    await_listening(&lab);
    let job = burst(&lab, "--snapshots off");
    lab.cut("east");
    job.wait_until("`run` announces the cut", || job.stderr().contains("east is cut off, and"));
    assert_eq!(await_event(&lab, "cut")["domain"], "east");
    assert_eq!(await_event(&lab, "stall")["job"], "model");
    let total = || lab.causeway("report model --json").json()["total"].clone();
    eventually("the report has the cut", || total()["cut_seconds"].as_f64() >= Some(5.0));
    lab.causeway("report model").said("Cuts: ");

    lab.kill(lab.causeway("status --json").json()["leader"].as_str().unwrap());
    lab.heal();
    job.wait_until("`run` announces its end", || job.stderr().contains("east is back after"));
    await_event(&lab, "cut_over");
    await_event(&lab, "stall_over");
    lab.write("end", "");
    job.wait().succeeded();
    eventually("the end is told", || {
        events(&lab).iter().any(|it| it["event"] == "job_end" && it["job"] == "model")
    });
    let total = total();
    assert!(total["stall_seconds"].as_f64() >= total["cut_seconds"].as_f64());
    assert!(total["cut_seconds"].as_f64() >= Some(5.0), "{total}");
    let ids = |kind: &str| {
        let told = events(&lab).into_iter().filter(|it| kind.is_empty() || it["event"] == kind);
        BTreeSet::from_iter(told.map(|it| it["id"].as_u64().unwrap()))
    };
    assert_eq!(ids("cut").len(), 1, "the new leader has raised the cut again");
    assert_eq!(ids("").last(), Some(&(ids("").len() as u64)), "an event is missing");
}

#[test]
fn a_program_that_hangs_fails_or_is_missing_holds_up_no_job_and_no_event() {
    let lab = Lab::up("--domain home:2 --domain east:3 --relays 1 --registrars 3 --rtt-ms 4");
    configure(&lab, &on_event(&lab, r#"cat >>"$0"; exec sleep 1000"#), "");
    await_listening(&lab);
    let job = burst(&lab, "");
    lab.causeway("snapshot model").succeeded();
    lab.kill("east-1");
    let loss = await_event(&lab, "loss");
    assert!(loss["job"] == "model" && loss["text"].as_str().unwrap().contains("east-1"), "{loss}");

    // Its program has not ended, so the next leader tells it again.
    let leader = || lab.causeway("status --json").json()["leader"].as_str().unwrap().to_owned();
    lab.kill(&leader());
    eventually("the loss is told again", || {
        events(&lab).iter().filter(|it| **it == loss).count() > 1
    });
    lab.write("end", "");
    job.wait().succeeded();

    let leader = leader();
    for (setting, complaint) in [
        (on_event(&lab, "exit 7"), "ended with exit status: 7"),
        (r#"on_event = ["/no/such/program"]"#.into(), "/no/such/program cannot be started"),
    ] {
        configure(&lab, &setting, "");
        eventually(complaint, || {
            lab.causeway("run -n 1 true").succeeded();
            lab.causeway(&format!("logs {leader}")).stdout.contains(complaint)
        });
    }
}

#[test]
fn a_bursts_end_is_told_and_so_is_its_overrun_in_a_cut() {
    let lab = Lab::up("--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 4");
    configure(&lab, &on_event(&lab, r#"cat >>"$0""#), "");
    await_listening(&lab);
    let job = burst(&lab, "");
    lab.cut("east");
    lab.causeway("set model --until 30").succeeded();
    let (end, overrun) = (await_event(&lab, "budget_end"), await_event(&lab, "overrun"));
    assert!(
        end["job"] == "model" && end["id"].as_u64() < overrun["id"].as_u64(),
        "{end} {overrun}"
    );
    let metrics = get(&lab, "home-registrar-0", "http://127.0.0.1:7412/metrics");
    assert!(
        row(&metrics, "causeway_report_burst_overrun{").ends_with(r#"name="model"} 1"#),
        "{metrics}"
    );
    lab.heal();
    lab.write("end", "");
    job.wait().succeeded();
}

#[test]
fn a_failed_snapshot_and_a_failed_job_are_told() {
    let lab = Lab::up("--domain home:2 --relays 1 --registrars 1");
    configure(&lab, &on_event(&lab, r#"cat >>"$0""#), "");
    await_listening(&lab);
    lab.write("settings", "1");
    let program = compile("tests/site/watched.c");
    let job = lab.run(&format!("--name plain -n 1 sh -c 'exec {program} 3</dev/ptmx'"));
    job.wait_for("step");
    lab.causeway("snapshot plain").failed();
    assert_eq!(await_event(&lab, "failed_snapshot")["job"], "plain");
    lab.causeway("run --name broken -n 1 sh -c 'exit 9'").exited(9);
    let is_it =
        |it: &Value| it["event"] == "job_end" && it["job"] == "broken" && it["exit_code"] == 9;
    eventually("the failure is told", || events(&lab).iter().any(is_it));
    assert!(events(&lab).iter().all(|it| it["event"] != "loss"));

    configure(&lab, r#"on_event = ["page"]"#, "");
    lab.causeway("status").failed().said("absolute path");
    configure(&lab, "", r#"on_event = ["/bin/true"]"#);
    lab.causeway("status").failed().said("write `on_event` at the top");
}

#[test]
fn a_reader_sees_where_the_time_goes_and_a_clouds_log_and_can_change_nothing() {
    let lab = Lab::up(
        "--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 20 --private-files .",
    );
    let job = burst(&lab, "");
    let (site, own) = (lab.directory().cluster(), crate::reader::hand_out(&lab));
    let key = |name: &str| own.join("credentials/home").join(name);
    let reader =
        |line: &str| lab.causeway(&format!("--cluster {:?} {line}", own.join("cluster.toml")));

    eventually("`top` names the file", || {
        let top = reader("top model --count 1").succeeded().stdout;
        let minute = row(top.split_once("LATELY").unwrap_or_default().1, "model ");
        let shares = minute.split(' ').filter_map(|it| it.strip_suffix('%')?.parse::<u32>().ok());
        let [computing, messages, files, snapshots] = Vec::from_iter(shares)[..] else {
            return false;
        };
        assert!((98..=102).contains(&(computing + messages + files + snapshots)), "{top}");
        computing.min(messages).min(files) > 0 && top.contains("/work/settings (")
    });
    let status = reader("status model --json").succeeded().json();
    assert!(status["jobs"][0]["rank_waits"][1]["waiting_seconds"].is_number(), "{status}");
    assert!(!status["links"].as_array().unwrap().is_empty());
    reader("report model").succeeded().said("Job model is running");
    reader("epochs model").succeeded();
    reader("logs home-registrar-0").succeeded().said("leads");
    reader("logs east/east-1").succeeded().said("east-1 has started");
    reader("logs east-relay-0").succeeded();
    reader("logs east-9").failed().said("no node, relay or registrar is named");

    reader("cancel model").failed().said("can only read");
    // Under the operator's name, the file is still a reader's.
    fs::rename(key("reader.pem"), key("operator.pem")).unwrap();
    for line in [
        "run -n 1 true",
        "run --detach -n 1 true",
        "snapshot model",
        "suspend model",
        "set model --snapshots off",
        "move model 0:home",
        "shrink model east",
        "drain east-0",
        "undrain east-0",
        "cancel model --force",
    ] {
        reader(line).failed().said("can only read");
    }
    let status = lab.causeway("status --json").json();
    assert!(
        status["jobs"][0]["epoch"] == 1 && status["ended"] == serde_json::json!([]),
        "{status}"
    );
    assert!(status["domains"][1]["drained_nodes"] == serde_json::json!([]));

    // The reader keeps its old cluster file, and the relay is restarted with that too.
    lab.causeway("revoke --reader").succeeded();
    eventually("the reader is shut out", || reader("status").stderr.contains("were revoked"));
    fs::copy(own.join("cluster.toml"), site.join("cluster.toml")).unwrap();
    lab.kill("home-relay-0");
    lab.start("home-relay-0");
    lab.causeway("status model").succeeded();
    reader("status").failed().said("were revoked");
    fs::copy(site.join("credentials/home/reader.pem"), key("operator.pem")).unwrap();
    reader("status model").succeeded();
    lab.write("end", "");
    job.wait().succeeded();
}

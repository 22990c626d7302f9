//! `causeway plan`: forecasts for clouds that do not run or exist, and for jobs that have ended.

use std::fs;

use causeway_harness::{Lab, eventually};
use serde_json::Value;

use crate::domains;
use crate::forecasts::{finish, start};

const ONE_CORE: &str =
    "--domain home:1 --domain east:1 --cores-per-node 1 --relays 1 --registrars 1 --rtt-ms 20";

fn plan(lab: &Lab, line: &str) -> Value {
    let json = lab.resize(line).0.succeeded().json();
    assert_eq!(json["outcome"], "planned");
    json["plan"].clone()
}

fn nodes_in(plan: &Value, cloud: &str) -> u64 {
    let found = plan["domains"].as_array().unwrap().iter().find(|it| it["domain"] == cloud);
    found.map_or(0, |domain| domain["nodes"].as_u64().unwrap())
}

#[test]
fn a_cloud_that_does_not_exist_gets_a_forecast_from_a_running_job_a_reader_and_an_ended_job() {
    let lab = Lab::up(ONE_CORE);
    let job = start(&lab, "--name j -n 4", "none");
    let line = "plan j far --nodes 3 --cores 1 --price 2 --for 2h";
    let is_sound = |plan: &Value| {
        assert_eq!(nodes_in(plan, "far"), 3, "{plan}");
        let number = |key: &str| plan[key].as_f64().unwrap();
        assert!(number("gain") > number("net_gain") && number("net_gain") > 1.1, "{plan}");
        assert!(number("stall_seconds") > 0.0 && number("return_stall_seconds") > 0.0, "{plan}");
        assert_eq!((number("cost_per_hour"), number("cost")), (6.0, 12.0));
    };
    let near = plan(&lab, line);
    is_sound(&near);
    assert!(near["recorded"].is_null());
    assert_eq!(domains(&lab, "j"), "hhhh");

    lab.causeway("add-reader").succeeded();
    let (site, own) = (lab.directory().cluster(), lab.path("../reader"));
    fs::create_dir_all(own.join("credentials/home")).unwrap();
    for file in ["cluster.toml", "credentials/home/reader.pem"] {
        fs::copy(site.join(file), own.join(file)).unwrap();
    }
    let as_reader = format!("--cluster {:?} {line}", own.join("cluster.toml"));
    eventually("the job is recorded", || lab.resize(&as_reader).0.stdout.contains("\"planned\""));
    is_sound(&plan(&lab, &as_reader));

    finish(&lab, &job);
    lab.kill("home-0");
    let ended = plan(&lab, line);
    is_sound(&ended);
    assert!(ended["recorded"].is_string());
    let stall = |plan: &Value| plan["stall_seconds"].as_f64().unwrap();
    assert!(stall(&plan(&lab, &format!("{line} --rtt-ms 260"))) > stall(&ended) + 1.0);
    assert!(stall(&plan(&lab, &format!("{line} --link-mbit 1"))) > stall(&ended));
    let movers = |options: &str| {
        let json = lab.resize(&format!("plan j far:1 --cores 4 {options}")).0.json();
        json["plan"]["ranks"].as_u64().unwrap_or(0)
    };
    assert!(movers("--memory-gb 0.001") < 2 && movers("") >= 3);
}

#[test]
fn a_listed_cloud_needs_no_relay_for_a_forecast_and_bad_numbers_are_errors() {
    let lab = Lab::up(ONE_CORE);
    let file = lab.directory().cluster().join("cluster.toml");
    let table = "[nodes.east]\nnames = 'e[1-3]'\ncores = 1\nmemory_gb = 8\nprice_per_node_hour = 1\n\
                 start = ['/bin/false']\nstop = ['/bin/false']\n";
    fs::write(&file, fs::read_to_string(&file).unwrap() + table).unwrap();
    lab.kill("east-0");
    lab.kill("east-relay-0");
    let job = start(&lab, "--name j -n 4", "none");
    let is_unmeasured = || lab.resize("plan j east").0.stderr.contains("no relay of east answers");
    eventually("east counts as cut off", is_unmeasured);
    for line in ["plan j east", "grow j east --dry-run"] {
        assert_eq!(nodes_in(&plan(&lab, line), "east"), 3, "{line}");
    }
    let larger = plan(&lab, "plan j east --nodes 1 --cores 4");
    assert_eq!((nodes_in(&larger, "east"), larger["cost_per_hour"].as_f64()), (1, Some(4.0)));

    for option in ["--nodes 0", "--cores -1", "--rtt-ms nan", "--link-mbit 0", "--price -2"] {
        let name = option.split(' ').next().unwrap();
        lab.causeway(&format!("plan j east {option}")).exited(2).said(name);
    }
    lab.causeway("plan j eats").exited(1).said("domains are home, east").said("--cores");
    lab.causeway("plan j far --nodes 2").exited(1).said("pass --cores");
    lab.causeway("plan j home --cores 2").exited(1).said("only a cloud");
    finish(&lab, &job);
    lab.run("--name brief -n 1 true").wait().succeeded();
    lab.resize("plan brief east").refused().said("no registrar has a recording");
}

//! Draining, starting, stopping and accounting for nodes, on a real lab.

mod day;
mod doctor;
mod drain;
mod evictions;
mod fleet;
mod messages;
mod offers;
mod report;
mod spot;

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use causeway_harness::{Finished, Lab, Process, example};

/// The node of each rank.
fn nodes(lab: &Lab, job: &str) -> Vec<String> {
    lab.seats(job).into_iter().map(|seat| seat.node).collect()
}

/// A list of names in a command's JSON, at a path such as `/plan/unused_nodes`.
#[track_caller]
fn names(finished: &Finished, path: &str) -> Vec<String> {
    let list =
        finished.json().pointer(path).cloned().unwrap_or_else(|| panic!("no {path}: {finished}"));
    serde_json::from_value(list).unwrap()
}

/// Starts a job of independent ranks that checks its own messages, and ends when the file `stop` exists.
fn ensemble(lab: &Lab, options: &str, ranks: u32) -> Process {
    let program = format!("-n {ranks} {} --groups {ranks} --work 5", example("patterns"));
    let job = lab.run(&format!("{options} {program} --stop-file stop"));
    job.wait_for("step 2");
    job
}

fn finish(lab: &Lab, job: &Process) -> Finished {
    lab.write("stop", "");
    job.wait().succeeded().said(": ok steps")
}

fn write_script(path: &Path, text: &str) {
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(path, format!("#!/bin/bash\n{text}\n")).unwrap();
    std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o755)).unwrap();
}

/// A path that the lab's hosts see and no job serves.
fn outside(lab: &Lab, name: &str) -> PathBuf {
    lab.directory().path().with_file_name("site").join(name)
}

fn add_to_cluster_file(lab: &Lab, text: &str) {
    let file = lab.directory().cluster_file();
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap() + text).unwrap();
}

/// The names of a domain's nodes that answer.
fn live(lab: &Lab, domain: &str) -> Vec<String> {
    let status = lab.causeway("--json status").succeeded().json();
    let mut domains = status["domains"].as_array().unwrap().iter();
    let nodes = domains.find(|each| each["name"] == domain).unwrap()["nodes"].as_array().unwrap();
    nodes.iter().map(|node| node["name"].as_str().unwrap().to_owned()).collect()
}

/// Switches all of east's nodes off.
fn stop_east(lab: &Lab) {
    live(lab, "east").iter().for_each(|node| lab.kill(node));
    causeway_harness::eventually("east has no node", || live(lab, "east").is_empty());
}

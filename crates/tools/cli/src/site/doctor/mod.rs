//! `causeway doctor`: tests this host, the cluster as seen from it, and a program.

mod accounts;
mod host;
mod kernel;
mod network;
mod program;

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use causeway_fleet::Fleets;
use causeway_mesh::Cluster;
use serde::Serialize;

use crate::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// An MPI program, to list the calls that it would miss and what may stop it from moving
    program: Option<PathBuf>,
    /// This host's domain [default: the first whose credentials are here]
    #[arg(long)]
    domain: Option<String>,
    /// Run as root, it tests the network with a key that only root may read, and this host as that user
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Verdict {
    Ok,
    /// Jobs run, but slower or with less.
    Warning,
    Failed,
}

#[derive(Serialize)]
struct Finding {
    verdict: Verdict,
    subject: &'static str,
    text: String,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn add(&mut self, verdict: Verdict, subject: &'static str, text: impl Display) {
        self.0.push(Finding { verdict, subject, text: format!("{text:#}") });
    }

    /// Adds each problem, or else says that all is well.
    fn add_all(
        &mut self,
        verdict: Verdict,
        subject: &'static str,
        problems: Vec<String>,
        well: impl Display,
    ) {
        if problems.is_empty() {
            self.add(Verdict::Ok, subject, well);
        }
        problems.into_iter().for_each(|problem| self.add(verdict, subject, problem));
    }
}

pub fn examine(arguments: Arguments, globals: &Globals) -> anyhow::Result<ExitCode> {
    let mut findings = Findings::default();
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime()?.block_on(async {
        match globals.cluster_file() {
            Ok(file) => {
                examine_commands(file, &mut findings);
                network::examine(file, arguments.domain.as_deref(), &mut findings).await;
            }
            Err(error) => {
                findings.add(Verdict::Warning, "cluster", format!("not tested, with {error}"))
            }
        }
    });
    let Findings(of_cluster) = std::mem::take(&mut findings);
    if let Some(user) = &arguments.user {
        crate::node::account::become_user(user)?;
    }
    if let Some(program) = &arguments.program {
        program::examine(program, &mut findings);
    }
    runtime()?.block_on(async { host::examine(&mut findings) });
    let findings = Vec::from_iter(findings.0.into_iter().chain(of_cluster));
    let healthy = findings.iter().all(|finding| finding.verdict != Verdict::Failed);
    if globals.json {
        println!("{}", serde_json::json!({ "healthy": healthy, "findings": findings }));
    } else {
        findings.iter().for_each(print);
    }
    Ok(if healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The commands that start and stop nodes. They are not run.
fn examine_commands(file: &Path, findings: &mut Findings) {
    let Ok(cluster) = Cluster::load(file) else { return };
    let fleets = match Fleets::load(&cluster) {
        Ok(fleets) => fleets,
        Err(error) => return findings.add(Verdict::Failed, "commands", error),
    };
    let is_operator =
        file.with_file_name("credentials").join(&cluster.home().name).join("operator.pem").exists();
    for fleet in fleets.iter().filter(|_| is_operator) {
        let programs = Vec::from_iter(fleet.start.iter().chain(&fleet.stop));
        let mut problems = Vec::from_iter(programs.iter().filter_map(|program| {
            let error = rustix::fs::access(&program.path, rustix::fs::Access::EXEC_OK).err()?;
            Some(format!("cannot run {}: {error}", program.path.display()))
        }));
        if fleet.start.is_some() && fleet.stop.is_none() {
            problems.push(format!(
                "nodes.{} has no `stop`, so the nodes that `grow` starts are left running",
                fleet.domain_name
            ));
        }
        if !programs.is_empty() {
            let well =
                format!("{} has commands for {} nodes", fleet.domain_name, fleet.names.len());
            findings.add_all(Verdict::Warning, "commands", problems, well);
        }
    }
}

fn print(finding: &Finding) {
    let verdict = match finding.verdict {
        Verdict::Ok => "ok",
        Verdict::Warning => "warning",
        Verdict::Failed => "FAILED",
    };
    // Some of the text comes from other domains, and must not drive the terminal.
    let text = finding.text.replace(|each: char| each.is_control() && each != '\n', " ");
    println!("{verdict:8}{:12}{}", finding.subject, text.replace('\n', &format!("\n{:20}", "")));
}

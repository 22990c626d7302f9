//! `causeway doctor`: tests this host, the cluster as seen from it, and a program.

mod host;
mod network;
mod program;

use std::fmt::Display;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;

use crate::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    /// An MPI program, to list the calls that it would miss and what may stop it from moving
    program: Option<PathBuf>,
    /// This host's domain [default: the first whose credentials are here]
    #[arg(long)]
    domain: Option<String>,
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
    if let Some(program) = &arguments.program {
        program::examine(program, &mut findings);
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        host::examine(&mut findings);
        match globals.cluster_file() {
            Ok(file) => network::examine(file, arguments.domain.as_deref(), &mut findings).await,
            Err(error) => {
                findings.add(Verdict::Warning, "cluster", format!("not tested, with {error}"))
            }
        }
    });
    let Findings(findings) = findings;
    let healthy = findings.iter().all(|finding| finding.verdict != Verdict::Failed);
    if globals.json {
        println!("{}", serde_json::json!({ "healthy": healthy, "findings": findings }));
    } else {
        findings.iter().for_each(print);
    }
    Ok(if healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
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

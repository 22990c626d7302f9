//! `causeway check`: judges a recorded history.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use causeway_history::History;
use causeway_history::check::{Counts, Cut, Network, Promise, Report, check};
use causeway_lab::Lab;
use causeway_wire::DomainId;
use serde_json::json;

use crate::Globals;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check a recorded history against the promises; exit 1 if one is broken
    Check {
        /// What `run --history` was given
        dir: PathBuf,
        /// The running lab that the job ran on, which knows when its links were cut
        #[arg(long, value_name = "DIR")]
        lab: Option<PathBuf>,
        /// The history of another run of the job, whose reductions must have the same bits
        #[arg(long, value_name = "DIR")]
        against: Option<PathBuf>,
    },
}

pub fn execute(command: Command, globals: &Globals) -> anyhow::Result<ExitCode> {
    let Command::Check { dir, lab, against } = command;
    let network = lab.as_deref().map(network_of).transpose()?.unwrap_or_default();
    let reference = against.as_deref().map(History::read).transpose()?;
    let report = check(&History::read(&dir)?, &network, reference.as_ref());
    if globals.json {
        println!(
            "{}",
            json!({"kept": report.kept(), "verdicts": report.verdicts, "counts": report.counts})
        );
    } else {
        print(&report, lab.is_some());
    }
    Ok(if report.kept() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn network_of(lab: &Path) -> anyhow::Result<Network> {
    let lab = Lab::open(lab)?;
    let id = |name| lab.plan().domain(name).map(|at| DomainId(at as u8));
    let mut network = Network::default();
    let links = lab.links()?;
    for link in &links {
        let (from, to) = (id(&link.from)?, id(&link.to)?);
        network.cuts.extend(link.cuts.iter().map(|cut| Cut {
            from,
            to,
            start_unix_ns: cut.start_unix_ns,
            end_unix_ns: cut.end_unix_ns.unwrap_or(u64::MAX),
        }));
    }
    Ok(network)
}

fn print(report: &Report, cuts_known: bool) {
    for verdict in &report.verdicts {
        let outcome = match verdict.violations {
            0 if verdict.promise == Promise::NoSuccessAcrossACut && !cuts_known => {
                "not judged without --lab".to_owned()
            }
            0 => "kept".to_owned(),
            count => format!("BROKEN in {count} place(s)"),
        };
        println!("{:<36}{outcome}", verdict.promise);
        verdict.examples.iter().for_each(|example| println!("        {example}"));
    }
    let Counts { members, members_cut_short, epochs, resizes, resizes_during_a_cut, .. } =
        report.counts;
    let Counts { sent, received, returned, unknown, sent_across_a_cut, .. } = report.counts;
    let Counts { collective_calls, reductions_repeated, .. } = report.counts;
    println!(
        "\nmembers      {members}, {members_cut_short} cut short\n\
         epochs       {epochs}\n\
         resizes      {resizes}, {resizes_during_a_cut} during a cut\n\
         messages     {sent} sent ({sent_across_a_cut} into a cut), {received} received, \
                       {returned} returned, {unknown} unknown\n\
         collectives  {collective_calls}, {reductions_repeated} with inputs seen before"
    );
}

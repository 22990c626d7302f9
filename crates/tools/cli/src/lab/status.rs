//! What `lab status` prints.

use std::io::{self, Write};

use causeway_lab::{Conditions, Host, HostReport, Lab, LinkReport};
use serde_json::json;

pub fn show(lab: &Lab, as_json: bool) -> anyhow::Result<()> {
    let links = lab.links()?;
    let hosts = lab.plan().hosts.iter().map(|host| Ok((host, lab.host(&host.name)?)));
    let hosts = hosts.collect::<anyhow::Result<Vec<_>>>()?;
    let mut output = io::stdout().lock();
    if as_json {
        let hosts = hosts.iter().map(|(host, report)| {
            json!({
                "name": host.name,
                "domain": lab.plan().domain_name(host.domain),
                "kind": host.kind,
                "address": host.address,
                "public_address": host.public_address,
                "cores": host.cores,
                "state": state(report),
                "processes": report.processes,
            })
        });
        let status = json!({
            "cluster": lab.directory().cluster_file(),
            "hosts": hosts.collect::<Vec<_>>(),
            "wide_area_bytes": links.iter().map(|link| link.counters.sent_bytes).sum::<u64>(),
            "links": links,
        });
        return Ok(writeln!(output, "{status}")?);
    }
    Ok(print(&mut output, &hosts, &links)?)
}

fn print(
    output: &mut impl Write,
    hosts: &[(&Host, HostReport)],
    links: &[LinkReport],
) -> io::Result<()> {
    writeln!(
        output,
        "{:<20} {:<13} {:<13} {:>9}  STATE",
        "HOST", "ADDRESS", "PUBLIC", "PROCESSES"
    )?;
    for (Host { name, address, public_address, .. }, report) in hosts {
        let public = public_address.map_or(String::new(), |address| address.to_string());
        writeln!(
            output,
            "{name:<20} {address:<13} {public:<13} {:>9}  {}",
            report.processes,
            state(report)
        )?;
    }
    writeln!(
        output,
        "\nLINK                  RTT MS  LOSS %   MBIT/S     BYTES SENT      LOST  OVERFLOWED"
    )?;
    for link in links {
        let name = format!("{} > {}", link.from, link.to);
        let Conditions { rtt_ms, loss_percent, mbit, .. } = link.conditions;
        writeln!(
            output,
            "{name:<20} {rtt_ms:>7} {loss_percent:>7} {mbit:>8} {:>14} {:>9} {:>11}{}",
            link.counters.sent_bytes,
            link.counters.lost_packets,
            link.counters.overflowed_packets,
            if link.is_cut() { "  cut" } else { "" },
        )?;
    }
    Ok(())
}

fn state(report: &HostReport) -> String {
    match report {
        HostReport { paused: true, .. } => "paused".to_owned(),
        HostReport { daemon: Some(_), .. } => "running".to_owned(),
        HostReport { daemon_failure: Some(failure), .. } => format!("daemon ended ({failure})"),
        _ => "no daemon".to_owned(),
    }
}

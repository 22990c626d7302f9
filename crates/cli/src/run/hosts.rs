//! Placing ranks on nodes that the user names, as `mpiexec` does.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, anyhow, ensure};
use causeway_placement::Pool;
use causeway_wire::{DomainId, MemberId, NodeId, ProgramId, Seat, WorldId};

/// A node, and how many ranks it gets in each round.
#[derive(Clone, Debug, PartialEq)]
pub struct Host {
    name: String,
    slots: Option<u32>,
}

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wrong =
            || format!("expected NODE, NODE:N or NODE slots=N with N above zero, not {text:?}");
        let (name, slots) = match text.split_once(':').or_else(|| text.split_once("slots=")) {
            Some((name, slots)) => (
                name,
                Some(slots.trim().parse().ok().filter(|&slots| slots > 0).ok_or_else(wrong)?),
            ),
            None => (text, None),
        };
        let name = Some(name.trim())
            .filter(|name| !name.is_empty() && !name.contains(char::is_whitespace));
        Ok(Self { name: name.ok_or_else(wrong)?.into(), slots })
    }
}

pub fn read(file: &Path) -> anyhow::Result<Vec<Host>> {
    let text = std::fs::read_to_string(file).map_err(anyhow::Error::from);
    text.and_then(|text| parse(&text))
        .with_context(|| format!("cannot use the host file {}", file.display()))
}

fn parse(text: &str) -> anyhow::Result<Vec<Host>> {
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
    let lines = (1..).zip(lines);
    let entries =
        lines.map(|(number, line)| (number, line.split('#').next().unwrap_or_default().trim()));
    let hosts = entries.filter(|(_, entry)| !entry.is_empty());
    let hosts = hosts
        .map(|(number, entry)| entry.parse().map_err(|cause| anyhow!("line {number}: {cause}")));
    let hosts = hosts.collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(!hosts.is_empty(), "it names no node");
    Ok(hosts)
}

/// Deals the programs' ranks to the hosts in turn. With no hosts, all of home's nodes take part.
pub fn deal(
    pool: &Pool,
    hosts: &[Host],
    each: Option<u32>,
    sizes: &[u32],
) -> anyhow::Result<Vec<Seat>> {
    let mut turns: Vec<(NodeId, Option<u32>)> = Vec::new();
    for host in hosts {
        let mut named = pool.nodes().iter().filter(|node| node.name == host.name);
        let node = named.next().with_context(|| {
            format!("no live node is named {:?}; see `causeway status`", host.name)
        })?;
        ensure!(
            named.next().is_none(),
            "several domains have a node named {:?}; use --on",
            host.name
        );
        turns.push((node.id, host.slots));
    }
    if hosts.is_empty() {
        turns.extend(
            pool.nodes()
                .iter()
                .filter(|node| node.id.domain() == DomainId::HOME)
                .map(|node| (node.id, None)),
        );
    }
    ensure!(!turns.is_empty(), "the home domain has no live node; see `causeway status`");
    let nodes = turns
        .iter()
        .flat_map(|&(node, slots)| std::iter::repeat_n(node, each.or(slots).unwrap_or(1) as usize));
    let programs = (0..)
        .zip(sizes)
        .flat_map(|(program, &size)| std::iter::repeat_n(ProgramId(program), size as usize));
    let seat = |((member, program), node)| Seat {
        member: MemberId(member),
        node,
        world: WorldId(0),
        program,
    };
    Ok((0..).zip(programs).zip(nodes.cycle()).map(seat).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_saved_on_windows_reads_like_a_clean_one() {
        let clean = parse("a:2\nb\nc:4\n").unwrap();
        assert_eq!(
            parse("\u{feff}# nodes\r\n a : 2 \r\n\r\nb # spare\r\nc slots=4").unwrap(),
            clean
        );
        assert_eq!(parse("a:2 # first\rb\rc:4\r").unwrap(), clean);
        assert_eq!(clean[0], Host { name: "a".into(), slots: Some(2) });
    }

    #[test]
    fn a_bad_line_is_named() {
        for text in ["a\nb:0", "a\nb c", "a\n:3", "#\nb:two"] {
            assert!(parse(text).unwrap_err().to_string().starts_with("line 2: "), "{text:?}");
        }
    }
}

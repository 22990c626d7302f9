//! A job's epochs, as JSON and as a table.

use std::collections::BTreeMap;

use causeway_membership::{Account, History};
use causeway_mesh::Cluster;
use causeway_resize::rank_lists::{in_worlds, ranks};
use causeway_wire::{Change, Digest, DomainId, Epoch, RankMap, WorldId};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use super::report::{brief, timestamp};
use super::table::table;

/// Written one epoch at a time, since all of them together can be large.
pub struct Json<'a>(pub &'a History, pub Option<&'a Account>, pub &'a Cluster);

impl Serialize for Json<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(history, account, cluster) = self;
        serializer.collect_seq(epochs(history).map(|(map, change)| {
            let ranks = map.seats().iter().zip(ranks(&map)).map(|(seat, rank)| {
                json!({
                    "rank": rank,
                    "member": seat.member.to_string(),
                    "domain": cluster.domain_name(seat.node.domain()),
                    "node": history.node_name(seat.node),
                    "world": seat.world,
                })
            });
            json!({
                "epoch": map.epoch(),
                "change": change.0,
                "time": time(*account, &map),
                "hash": hex(map.digest()),
                "previous": hex(map.previous()),
                "ranks": ranks.collect::<Value>(),
            })
        }))
    }
}

pub fn render(history: &History, account: Option<&Account>, cluster: &Cluster) -> String {
    let rows = epochs(history).map(|(map, (change, count))| {
        let mut places: BTreeMap<(WorldId, DomainId), Vec<_>> = BTreeMap::new();
        for (seat, rank) in map.seats().iter().zip(ranks(&map)) {
            places.entry((seat.world, seat.node.domain())).or_default().push((seat.world, rank));
        }
        let places = places.into_iter().map(|((_, domain), ranks)| {
            format!("{}:{}", in_worlds(ranks), cluster.domain_name(domain))
        });
        vec![
            map.epoch().to_string(),
            hex(map.digest())[..8].into(),
            time(account, &map).map_or("-".into(), |time| brief(&time)),
            format!("{change} {count}"),
            map.seats().len().to_string(),
            places.collect::<Vec<_>>().join(" "),
        ]
    });
    table("EPOCH|HASH|TIME|CHANGE|RANKS|PLACES", rows)
}

/// When an epoch was committed.
fn time(account: Option<&Account>, map: &RankMap) -> Option<String> {
    account?.time_of(map.epoch()).map(timestamp)
}

/// Each epoch, with what made it and how many ranks that touched.
fn epochs(history: &History) -> impl Iterator<Item = (RankMap, (&'static str, usize))> {
    history.epochs().map(|(map, change)| {
        let change = match change {
            None if map.epoch() == Epoch(0) => ("start", map.seats().len()),
            None => ("oldest", map.seats().len()),
            Some(Change::Rollback { gone, seats }) => ("rollback", gone.len() + seats.len()),
            Some(Change::Move(moves)) => ("move", moves.len()),
            Some(Change::Join(seats)) if seats.iter().any(|seat| seat.world != WorldId(0)) => {
                ("spawn", seats.len())
            }
            Some(Change::Join(seats)) => ("join", seats.len()),
            Some(Change::Leave(members)) => ("leave", members.len()),
            Some(Change::Failure(members)) => ("failure", members.len()),
        };
        (map, change)
    })
}

fn hex(digest: Digest) -> String {
    digest.0.iter().map(|byte| format!("{byte:02x}")).collect()
}

//! How a rank map's seats are encoded. Every node is sent all of them, and those of one host differ only in their members.

use std::collections::HashMap;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Host, MemberId, NodeId, ProgramId, Seat, WorldId, stored};

#[derive(Serialize, Deserialize)]
enum Row {
    Whole(Seat),
    /// It is like the seat at this earlier place.
    Like(MemberId, u32),
    /// The first of a small host, on the node where that began.
    Small(MemberId, NodeId, WorldId, ProgramId),
}

fn first_of_small_host(seat: Seat) -> Seat {
    Seat { host: Host { is_small: true, ..Host::whole(seat.member, seat.node) }, ..seat }
}

pub fn serialize<S: Serializer>(seats: &[Seat], output: S) -> Result<S::Ok, S::Error> {
    let mut places = HashMap::new();
    output.collect_seq(seats.iter().enumerate().map(|(place, &seat)| {
        match *places.entry(Seat { member: MemberId(0), ..seat }).or_insert(place) {
            earlier if earlier < place => Row::Like(seat.member, earlier as u32),
            _ if seat == first_of_small_host(seat) => {
                Row::Small(seat.member, seat.node, seat.world, seat.program)
            }
            _ => Row::Whole(seat),
        }
    }))
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Seat>, D::Error> {
    if stored::is_before(7) {
        return Vec::deserialize(input);
    }
    let mut seats: Vec<Seat> = Vec::new();
    for row in Vec::<Row>::deserialize(input)? {
        seats.push(match row {
            Row::Whole(seat) => seat,
            Row::Like(member, place) => {
                let earlier = seats.get(place as usize);
                Seat { member, ..*earlier.ok_or_else(|| D::Error::custom("no such seat"))? }
            }
            Row::Small(member, node, world, program) => {
                first_of_small_host(Seat::new(member, node, world, program))
            }
        });
    }
    Ok(seats)
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use super::*;
    use crate::{Change, DomainId, RankMap, codec};

    #[test]
    fn a_map_survives_encoding_in_few_bytes_whatever_its_hosts() {
        let node = |number| NodeId::new(DomainId::HOME, &format!("home-{number}"));
        for (ranks_per_host, seat_bytes_max) in [(0, 6), (8, 7), (1, 13)] {
            let seat = |at| Seat::new(MemberId(at), node(at / 64), WorldId(0), ProgramId(0));
            let mut seats = Vec::from_iter((0..1024).map(seat));
            Host::assign(&[], &mut seats, NonZeroU32::new(ranks_per_host));
            let moved = Change::Move(vec![(MemberId(0), node(99)), (MemberId(70), node(0))]);
            let map = RankMap::first(seats).unwrap().apply(&moved).unwrap();
            let bytes = codec::encode(&map);
            assert_eq!(codec::decode::<RankMap>(&bytes).unwrap(), map);
            assert!(bytes.len() <= 1024 * seat_bytes_max, "{ranks_per_host}: {}", bytes.len());
        }
    }
}

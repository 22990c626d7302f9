//! The stored fields of each struct that has grown since format 1, and the format that added each.
//!
//! Postcard writes no field names, so a missing field cannot be seen. While [`stored::upgrade`] converts an older
//! format, a field marked `since` a later one takes its default and no bytes. A new field goes last in its list.
//!
//! Three fields of enum variants, in [`Record`](crate::Record) and [`Protect`](crate::Protect), carry the same mark
//! as an attribute. Variants are stored by position, so a new one goes last, and none is removed.

use std::fmt;

use causeway_wire::stored;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::job::{Attempts, JobNodes};
use crate::power::Power;
use crate::protection::Protection;
use crate::signals::Signals;
use crate::{
    Attempt, Creation, ImageSet, Intent, Job, Measure, Offer, Registry, Resize, Rollback,
    RollbackPlan, Snapshot, Switched,
};

/// Implements both directions of serde from one list of fields. A struct that groups its fields in memory gives that
/// grouping first, as a pattern. The compiler rejects a list that lacks a field.
macro_rules! layout {
    ($type:ident: $($field:ident $(since $format:literal)?),+ $(,)?) => {
        layout!($type { $($field),+ }: $($field $(since $format)?),+);
    };
    ($type:ident $grouping:tt: $($field:ident $(since $format:literal)?),+ $(,)?) => {
        const _: () = {
            const FIELDS: &[&str] = &[$(stringify!($field)),+];

            impl Serialize for $type {
                fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
                    let $type $grouping = self;
                    let mut fields = output.serialize_struct(stringify!($type), FIELDS.len())?;
                    $(fields.serialize_field(stringify!($field), $field)?;)+
                    fields.end()
                }
            }

            impl<'de> Deserialize<'de> for $type {
                fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                    input.deserialize_struct(stringify!($type), FIELDS, Reader)
                }
            }

            struct Reader;

            impl<'de> Visitor<'de> for Reader {
                type Value = $type;

                fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                    f.write_str(stringify!($type))
                }

                fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<$type, A::Error> {
                    $(let $field = $(if stored::is_before($format) { Default::default() } else)? {
                        next_field(&mut fields, stringify!($field))?
                    };)+
                    Ok($type $grouping)
                }
            }
        };
    };
}

fn next_field<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(
    fields: &mut A,
    name: &'static str,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::missing_field(name))
}

layout! {
    Registry:
    position, last_job, live, ended, pasts since 2, drained since 4, accounts since 4,
    power since 6, self_drained since 6, released since 6, offers since 7, origins since 8,
    alarms since 9,
}

layout! {
    Creation:
    token, spec, seats, nodes, time since 4, format,
}

layout! {
    Job {
        id, token, format, spec, life, chain, kept_bytes, epochs, members, spawns, protection, closing,
        deaths, fault, console, standbys, batch,
        nodes: JobNodes { founders, names, hosts, offered, finished, noticed },
        attempts: Attempts { last_id, first, others, drain_warning, verdicts },
        signals: Signals { sent, ends, repeats },
    }:
    id, token, spec, life, chain, kept_bytes, epochs, founders, names, hosts, offered, members,
    spawns, last_id, first, verdicts, sent, deaths, protection since 4, console since 4,
    standbys since 6, fault since 6, finished since 7, batch since 8, format, closing since 8,
    ends since 8, repeats since 8, others since 9, drain_warning since 9, noticed since 9,
}

layout! {
    Attempt:
    id, token, resize, spawn, phase, agents, transit since 7,
}

layout! {
    Resize:
    base, change, offer, release, deadline, by_snapshot since 7, takes_free_nodes since 7,
    amendment since 7, is_drain since 9,
}

layout! {
    Protection:
    policy, is_armed, snapshots, tried_in, trouble, verdicts, timeline, timeline_began, rollback,
    recoveries, failure, held since 7, kept since 7, stranded_by since 7, shelved since 7,
    pace since 7, has_drained since 9, disk_trouble since 9, short_of_memory since 9,
    has_timed_out since 9, restart since 9,
}

layout! {
    Rollback:
    snapshot, step, tries, displaced, failed, tokens, snapshots_before since 8, agents since 8,
}

layout! {
    RollbackPlan:
    snapshot, lost, failed, moves, targets, cause, token, drained since 9,
}

layout! {
    Snapshot:
    id, token, epoch, step, home, sets, is_tied, is_with_console since 7, local_inputs since 9,
    route since 9,
}

layout! {
    ImageSet:
    members, owner, incarnation, holders, home_holders, group since 5, extra_checks since 7,
}

layout! {
    Offer:
    terms, until, spares, barred, supplier, rented, notes, spare_time, counted, burst since 9,
}

layout! {
    Intent:
    length, bounds since 9,
}

layout! {
    Measure:
    sent_bytes, calls, watched, cut since 9, loss since 9, snapshot_cost since 9, disk_cost since 9, refresh_cost since 9,
}

layout! {
    Power:
    switchings, stopped, unconfirmed, strays since 9,
}

layout! {
    Switched:
    stopped, untouched, has_lapsed since 9,
}

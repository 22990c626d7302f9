//! A job's standing offer, as `status` and `report` show it. These types are the JSON form.

mod burst;

use std::collections::{BTreeMap, BTreeSet};

use causeway_fleet::{NOT_STOPPED, NodeList};
use causeway_membership::{DomainView, Offer, OfferView};
use serde::Serialize;

pub use self::burst::BurstStatus;
use super::report::{brief, timestamp};

const NOTES_SHOWN_MAX: usize = 3;

#[derive(Serialize)]
pub struct OfferStatus {
    /// The most nodes that the job may have in each domain on offer, if there is a limit.
    limits: BTreeMap<String, Option<u32>>,
    spares: NodeList,
    /// Whether a `causeway supply` runs, if one ever has.
    supplied: Option<bool>,
    notes: Vec<Note>,
}

#[derive(Serialize)]
pub struct Note {
    time: String,
    text: String,
}

impl Note {
    pub fn all(offer: &Offer) -> Vec<Self> {
        let notes = offer.notes.iter().cloned();
        notes.map(|(time, text)| Self { time: timestamp(time), text }).collect()
    }

    /// The warnings of an offer that has ended, while any of its machines is left.
    pub fn unstopped(view: &OfferView, domains: &[DomainView]) -> Vec<Self> {
        let offer = &view.offer;
        let has_leftovers = offer.terms.is_empty() && !offer.rented.is_empty();
        let mut notes = Self::all(offer);
        notes.retain(|it| has_leftovers && it.text.starts_with(NOT_STOPPED));
        let uses = domains.iter().flat_map(|domain| &domain.uses);
        let held =
            BTreeSet::from_iter(uses.filter(|(_, it)| !it.held_by.is_empty()).map(|(&id, _)| id));
        let idle = &(&offer.rented - &held) - &view.switching;
        if has_leftovers && !view.is_supplier_connected && !idle.is_empty() {
            let heard = NodeList::live(domains).only(|node| idle.contains(&node));
            let names = match heard.len() == idle.len() {
                true => heard.describe(),
                false => format!("{} of its machines", idle.len()),
            };
            let text = format!(
                "{NOT_STOPPED}: {names}, since no supplier runs; run `causeway supply` for the job"
            );
            notes.push(Self { time: timestamp(view.now), text });
        }
        notes.split_off(notes.len().saturating_sub(NOTES_SHOWN_MAX))
    }

    pub fn line(&self) -> String {
        format!("{} {}", brief(&self.time), self.text)
    }
}

impl OfferStatus {
    /// There is none once the offer has ended.
    pub fn new(view: &OfferView, domains: &[DomainView]) -> Option<Self> {
        let offer = Some(&view.offer).filter(|offer| !offer.terms.is_empty())?;
        let limit = |at: &DomainView| Some((at.name.clone(), offer.terms.get(&at.id)?.limit));
        Some(Self {
            limits: domains.iter().filter_map(limit).collect(),
            spares: NodeList::live(domains).only(|node| offer.spares.contains(&node)),
            supplied: offer.supplier.map(|_| view.is_supplier_connected),
            notes: Note::all(offer),
        })
    }

    pub fn lines(&self) -> impl Iterator<Item = String> {
        let share = |(name, limit): (&String, &Option<u32>)| {
            limit.map_or(name.clone(), |limit| format!("{name}:{limit}"))
        };
        let shares = Vec::from_iter(self.limits.iter().map(share)).join(" ");
        let spares =
            if self.spares.is_empty() { "none".into() } else { self.spares.names().join(" ") };
        let unsupplied = (self.supplied == Some(false))
            .then(|| "nothing starts or stops its nodes now; run `causeway supply`".into());
        let latest = &self.notes[self.notes.len().saturating_sub(NOTES_SHOWN_MAX)..];
        std::iter::once(format!("the offer of {shares} stands; spares: {spares}"))
            .chain(unsupplied)
            .chain(latest.iter().map(Note::line))
    }
}

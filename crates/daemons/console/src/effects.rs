//! What a job has done since its snapshots that no rollback takes back.

use causeway_membership::Job;
use causeway_wire::{Allowances, MemberId, SnapshotId, stored};
use serde::{Deserialize, Serialize};

use crate::contacts::Contacts;

/// Of each kind, this many are kept for each snapshot, and named by a rollback.
const KEPT_MAX: usize = 3;

/// Each is on the disk before the rank that has it goes on.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Effects {
    pub irreversible: Deeds,
    contacts: Contacts,
    pub has_read_input: bool,
    #[serde(deserialize_with = "stored::since_8")]
    pub commands: Deeds,
}

/// Each in words, with the snapshot after which it came.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Deeds(Vec<(SnapshotId, String)>);

impl Deeds {
    pub fn note(&mut self, after: SnapshotId, text: String) {
        if self.since(after).count() < KEPT_MAX {
            self.0.push((after, text));
        }
    }

    /// The first few, if there are many.
    pub fn since(&self, snapshot: SnapshotId) -> impl Iterator<Item = &str> {
        let since = self.0.iter().filter(move |(after, _)| *after >= snapshot);
        since.map(|(_, text)| text.as_str()).take(KEPT_MAX)
    }
}

impl Effects {
    pub fn note_contact(&mut self, after: SnapshotId, sender: MemberId, address: &str) {
        self.contacts.note(after, sender, address);
    }

    /// Forgets what came before all of these snapshots.
    pub fn keep_for(&mut self, needed: &[SnapshotId]) {
        self.contacts.keep_for(needed);
        self.retain_deeds(|after| needed.iter().any(|&snapshot| snapshot <= after));
    }

    pub fn roll_back(&mut self, snapshot: SnapshotId) {
        self.retain_deeds(|after| after < snapshot);
    }

    fn retain_deeds(&mut self, stays: impl Fn(SnapshotId) -> bool) {
        for deeds in [&mut self.irreversible, &mut self.commands] {
            deeds.0.retain(|(after, _)| stays(*after));
        }
    }

    /// What rules out a rollback to this snapshot, whatever the options.
    pub fn bars(&self, snapshot: SnapshotId) -> impl Iterator<Item = String> {
        self.irreversible.since(snapshot).map(|deed| format!("something cannot be undone ({deed})"))
    }

    pub fn check_reversible(&self, snapshot: SnapshotId) -> anyhow::Result<()> {
        self.bars(snapshot).next().map_or(Ok(()), |cause| Err(anyhow::anyhow!(cause)))
    }

    /// All that rules out a rollback to this snapshot.
    pub fn obstacles(
        &self,
        snapshot: SnapshotId,
        job: &Job,
        allowances: &Allowances,
    ) -> impl Iterator<Item = String> {
        let run_has_had = |number, from| job.has_had_signal(number, from);
        self.bars(snapshot).chain(self.contacts.obstacles(
            snapshot,
            &allowances.may_repeat,
            run_has_had,
        ))
    }

    /// The same without the signals that `run` may yet get. Their keepers tell of them again if it does not.
    pub fn settled_obstacles(
        &self,
        snapshot: SnapshotId,
        allowances: &Allowances,
    ) -> impl Iterator<Item = String> {
        self.bars(snapshot).chain(self.contacts.obstacles(
            snapshot,
            &allowances.may_repeat,
            |_, _| true,
        ))
    }
}

//! Stands between keepers and the console's table of claims, and keeps this node's share of that.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;

use causeway_access::{Access, Claimant, Claims, DirectoryId, TemporaryName};
use causeway_membership::CopyId;
use causeway_temporary::{Application, ClaimLog, Footprint, Instances, Ledger, Origin, Ruling};
use causeway_wire::{AttemptId, HostId, Lane, MemberId, codec};
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::Temporary;
use crate::console::{CLAIMS_SERVICE, ToTable};
use crate::job::scope::RECONNECT_DELAY;
use crate::job::setup::Setting;

#[derive(Default)]
pub struct Arrivals {
    /// The members that a rollback has restored here.
    restored: RefCell<BTreeSet<MemberId>>,
    /// No rank of an attempt may claim anything before the table knows where all of them are.
    settling: Mutex<()>,
}

pub fn claimant(copy: CopyId) -> Claimant {
    Claimant { member: copy.member.0, made_by: copy.made_by.0 }
}

impl Temporary {
    pub(super) fn claim_log(&self) -> ClaimLog {
        ClaimLog(self.folder())
    }

    /// Waits through a cut, and for the next console.
    pub(super) async fn ask_table<T: DeserializeOwned>(&self, question: &ToTable) -> T {
        let ask = async |console: HostId| -> io::Result<T> {
            let stream = self.scope.node.mesh.connect(console, CLAIMS_SERVICE, Lane::Small);
            let (mut reader, mut writer) = stream.messages();
            writer.send(question).await?;
            let answer: Vec<u8> = reader.expect().await?;
            codec::decode(&answer)
        };
        loop {
            match self.scope.with_console(ask).await {
                Ok(answer) => return answer,
                Err(_) => tokio::time::sleep(RECONNECT_DELAY).await,
            }
        }
    }

    /// Answers a keeper.
    pub async fn apply(&self, application: Application) -> anyhow::Result<Ruling> {
        let claimant = application.claimant;
        self.settle_arrivals(claimant.made_by, false).await?;
        if application.requests.is_empty() {
            let (released, grant, brought) = Default::default();
            return Ok(Ruling { released, verdict: Ok(grant), brought });
        }
        // A new directory may tell a rank elsewhere that files in the job's directories are ready.
        if application.requests.iter().any(|it| matches!(it.access, Access::MakeDirectory { .. })) {
            self.mount.refresh_mappings().await;
            anyhow::ensure!(
                self.mount.changes_so_far().settled().await,
                "its changes are not home"
            );
        }
        let ruling: Option<Ruling> = self.ask_table(&ToTable::Apply(application)).await;
        let ruling =
            ruling.ok_or_else(|| anyhow::anyhow!("a rank that has been replaced wants a name"))?;
        let grant = ruling.verdict.clone().unwrap_or_default();
        if !ruling.released.is_empty() || !grant.claims.is_empty() {
            self.claim_log().append(claimant, ruling.released.clone(), grant.claims)?;
        }
        if !grant.directories.is_empty() {
            self.mount.doubt_input();
            self.mount.refresh_mappings().await;
        }
        Ok(ruling)
    }

    /// For a new console.
    pub fn all_claims(&self) -> io::Result<Vec<(Claimant, Claims)>> {
        let log = self.claim_log();
        log.claimants().into_iter().map(|claimant| Ok((claimant, log.read(claimant)?))).collect()
    }

    /// What the ranks of a host that began here have claimed by their calls so far.
    pub(super) async fn first_claims(
        &self,
        setting: &Setting,
        instances: &Instances,
    ) -> io::Result<Vec<(Claimant, Claims)>> {
        let (origin, natives) = (self.origin(setting, instances)?, self.natives(instances));
        let running = Vec::from_iter(natives.iter().map(|&(copy, pid)| (copy.member.0, pid)));
        self.adopt_files(setting, instances, origin.began).await??;
        let journal = self.journal(setting, instances);
        let all = spawn_blocking(move || journal.first_claims(&origin, &running)).await?;
        let made_by =
            |member| natives.iter().find(|it| it.0.member.0 == member).map(|it| it.0.made_by.0);
        let claimant = |member| Claimant { member, made_by: made_by(member).unwrap_or_default() };
        Ok(all.into_iter().map(|(member, claims)| (claimant(member), claims)).collect())
    }

    /// For a rank that has stopped.
    pub async fn footprint(&self, setting: &Setting, copy: CopyId) -> io::Result<Footprint> {
        let (instances, log) = (self.processes.instances(copy), self.claim_log());
        let journal = self.journal(setting, &instances);
        let (is_claiming, pid) = (self.is_claiming(copy), self.processes.rank_pid(copy));
        let take = move || {
            let mut claims = log.compact(claimant(copy))?;
            let origin = pid.and_then(Ledger::of).map(Ledger::origin).transpose()?.flatten();
            if let Some((origin, pid)) = origin.as_ref().zip(pid).filter(|_| !is_claiming) {
                claims.extend(journal.first_claims_of(origin, copy.member.0, pid)?);
            }
            Ok(Footprint::take(&journal, origin, claims))
        };
        spawn_blocking(take).await?
    }

    pub fn expect(&self, copy: CopyId, footprint: &Footprint) -> io::Result<()> {
        self.claim_log().expect(claimant(copy), footprint)?;
        match footprint.origin.as_ref().zip(self.setup.known_setting()) {
            Some((origin, setting)) => self
                .journal(setting, &self.processes.instances(copy))
                .visitor_notes()
                .note_visitor(origin),
            None => Ok(()),
        }
    }

    /// Each of a rollback's ranks must have its old claims in the table, and no later ones, before any runs.
    pub async fn note_restored(&self, copy: CopyId) -> anyhow::Result<()> {
        let (job, node) = (self.scope.replica().await, self.scope.node.follower.node());
        self.arrivals.restored.borrow_mut().insert(copy.member);
        let here = job.map().seats().iter().filter(|seat| seat.node == node).count();
        if self.arrivals.restored.borrow().len() >= here {
            self.settle_arrivals(copy.made_by.0, true).await?;
        }
        Ok(())
    }

    /// Moves the claims of all ranks that an attempt has brought here.
    async fn settle_arrivals(&self, attempt: u32, is_rollback: bool) -> anyhow::Result<()> {
        let (_turn, log) = (self.arrivals.settling.lock().await, self.claim_log());
        let mut arrived = log.expected();
        arrived.retain(|claimant| claimant.made_by == attempt);
        if arrived.is_empty() {
            return Ok(());
        }
        let (setting, mut all) = (self.setup.setting().await?, Vec::new());
        for &claimant in &arrived {
            let copy = CopyId { member: MemberId(claimant.member), made_by: AttemptId(attempt) };
            let journal = self.journal(setting, &self.processes.instances(copy));
            let footprint = log.footprint(claimant)?;
            all.push((
                claimant,
                spawn_blocking(move || footprint.relocate(claimant.member, &journal)).await?,
            ));
        }
        all.retain(|(_, claims)| is_rollback || !claims.is_empty());
        self.restate(all).await?;
        Ok(arrived.into_iter().try_for_each(|claimant| log.stop_expecting(claimant))?)
    }

    pub(super) async fn restate(&self, all: Vec<(Claimant, Claims)>) -> io::Result<()> {
        for (claimant, claims) in &all {
            self.claim_log().append(*claimant, Vec::new(), claims.clone())?;
        }
        if !all.is_empty() {
            self.ask_table::<()>(&ToTable::Restate(all)).await;
        }
        Ok(())
    }

    /// An input that a rank has written or removed elsewhere must not travel, or it could come back to life there.
    pub(super) async fn withhold_outdated(
        &self,
        setting: &Setting,
        (copy, pid): (CopyId, u32),
    ) -> io::Result<()> {
        let journal = self.journal(setting, &self.processes.instances(copy));
        let inputs = move || -> io::Result<Vec<(TemporaryName, DirectoryId)>> {
            let origin: Option<Origin> = Ledger::of(pid).map(Ledger::origin).transpose()?.flatten();
            let both = origin.zip(Ledger::of(pid));
            both.map_or(Ok(Vec::new()), |(origin, ledger)| journal.inputs(&origin, ledger))
        };
        let inputs = spawn_blocking(inputs).await??;
        if inputs.is_empty() {
            return Ok(());
        }
        let outdated: Vec<TemporaryName> = self.ask_table(&ToTable::Outdated(inputs)).await;
        let paths: BTreeSet<_> = outdated.into_iter().map(|name| name.path.into()).collect();
        let withhold = move || match Ledger::of(pid).filter(|_| !paths.is_empty()) {
            Some(ledger) => ledger.withhold(&paths),
            None => Ok(()),
        };
        spawn_blocking(withhold).await?
    }
}

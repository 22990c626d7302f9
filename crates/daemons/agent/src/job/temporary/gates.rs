//! Has ranks that are copied together read their temporary files only once all of them stand still. Otherwise their
//! images would hold different versions of a file that they share.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use causeway_membership::{CopyId, Job};
use causeway_temporary::{Gate, Ledger};
use causeway_wire::{AttemptId, NodeId};
use tokio::time::{sleep, timeout};

use super::Temporary;

/// The ranks of one attempt that go to one node, or that are in one snapshot.
#[derive(Default)]
pub struct Company {
    arrived: usize,
    gates: Vec<Gate>,
}

pub type Companies = RefCell<BTreeMap<(AttemptId, Option<NodeId>), Company>>;

impl Temporary {
    /// Returns once all of a company of `size` are about to be stopped.
    pub async fn stop_in_company(
        self: &Rc<Self>,
        copy: CopyId,
        (attempt, target): (AttemptId, Option<NodeId>),
        size: usize,
    ) -> io::Result<()> {
        if size < 2 {
            return Ok(());
        }
        // A rank that has closed its ledger says so itself.
        let ledger = self.processes.rank_pid(copy).and_then(Ledger::of);
        let (gate, key) = (ledger.map(Ledger::close_gate).transpose()?, (attempt, target));
        let companies = &self.companies;
        if !companies.borrow().contains_key(&key) {
            self.scope.spawn(self.clone().open_gates(key, size));
        }
        {
            let mut companies = companies.borrow_mut();
            let company = companies.entry(key).or_default();
            company.arrived += 1;
            company.gates.extend(gate);
        }
        self.scope.touch();
        self.scope.until(|| self.has_gathered(key, size).then_some(())).await;
        Ok(())
    }

    /// A company that is no longer listed has been let go.
    fn has_gathered(&self, key: (AttemptId, Option<NodeId>), size: usize) -> bool {
        self.companies.borrow().get(&key).is_none_or(|it| it.arrived >= size)
    }

    async fn open_gates(self: Rc<Self>, key: (AttemptId, Option<NodeId>), size: usize) {
        let companies = &self.companies;
        let stand_still = async {
            self.scope.until(|| self.has_gathered(key, size).then_some(())).await;
            let are_reached = || companies.borrow()[&key].gates.iter().all(Gate::is_reached);
            let reach = async {
                while !are_reached() {
                    sleep(Gate::POLL).await;
                }
            };
            // By then those that wait have refused.
            let _ = timeout(2 * Gate::PATIENCE, reach).await;
        };
        tokio::select! {
            () = stand_still => {}
            _ = self.scope.replica_when(|job| !is_open(job, key.0)) => {}
        }
        companies.borrow_mut().remove(&key);
        self.scope.touch();
    }
}

fn is_open(job: &Job, attempt: AttemptId) -> bool {
    job.undecided_attempt(attempt).is_some()
        || job.unsafe_snapshot().is_some_and(|snapshot| snapshot.id.attempt() == attempt)
}

//! Has all nodes that share a temporary directory guard their ranks, before one rank leaves it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::rc::Rc;

use causeway_files::MountTable;
use causeway_wire::{AttemptId, NodeId};
use futures::future::join_all;

use super::Temporary;
use crate::job::setup::Setting;
use crate::services::temporary::Question;

impl Temporary {
    pub(super) fn shared_directories(&self, setting: &Setting) -> io::Result<Vec<OsString>> {
        let is_container = setting.context.mount_table == MountTable::of_this_host()?;
        Ok(self.directories(setting).shared(is_container))
    }

    fn shares_with_others(&self, setting: &Setting) -> io::Result<bool> {
        Ok(!self.natives().is_empty() && !self.origin(setting)?.shared.is_empty())
    }

    /// One node asks the others for all, or each of a burst's sources would ask each.
    pub async fn guard_for_departure(self: &Rc<Self>, attempt: AttemptId) -> anyhow::Result<()> {
        let setting = self.setup.setting().await?;
        self.guard_natives(setting).await?;
        if self.shares_with_others(setting)? {
            let first = self.nodes_of_domain().await.pop_first();
            self.ask_to_guard(first, Some(attempt)).await.map_err(anyhow::Error::msg)?;
        }
        Ok(())
    }

    /// Answers a [`Question::Guard`].
    pub async fn guard_sharers(self: &Rc<Self>, all: Option<AttemptId>) -> Result<(), String> {
        let Some(attempt) = all else {
            let guard = async {
                let setting = self.setup.setting().await?;
                if self.shares_with_others(setting)? {
                    self.guard_natives(setting).await?;
                }
                anyhow::Ok(())
            };
            return guard.await.map_err(|error| format!("{error:#}"));
        };
        let mut guarded = self.sharers_guarded.lock().await;
        if *guarded < Some(attempt) {
            self.ask_to_guard(self.nodes_of_domain().await, None).await?;
            *guarded = Some(attempt);
        }
        Ok(())
    }

    async fn ask_to_guard(
        self: &Rc<Self>,
        nodes: impl IntoIterator<Item = NodeId>,
        all: Option<AttemptId>,
    ) -> Result<(), String> {
        let ask = async |node| match node == self.scope.node.follower.node() {
            true => Some(Box::pin(self.guard_sharers(all)).await),
            false => self.ask_while_there(node, Question::Guard(all)).await,
        };
        let silence = || Err("a node that shares its temporary directory does not answer".into());
        join_all(nodes.into_iter().map(ask))
            .await
            .into_iter()
            .try_for_each(|it| it.unwrap_or_else(silence))
    }

    /// Those in this domain that run ranks.
    async fn nodes_of_domain(&self) -> BTreeSet<NodeId> {
        let (job, domain) = (self.scope.replica().await, self.scope.node.follower.node().domain());
        job.map().seats().iter().map(|seat| seat.node).filter(|it| it.domain() == domain).collect()
    }
}

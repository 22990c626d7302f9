//! The leader's part in keeping the alarms.

use std::collections::BTreeSet;

use super::Coordinator;
use crate::messages::Reply;
use crate::{AlarmEvent, Record};

impl Coordinator {
    /// Answers once the log has the event.
    pub(super) fn serve_alarms(&mut self, event: &AlarmEvent) -> Option<Reply> {
        if self.cluster.registry.alarms().has_taken(event) {
            return Some(Reply::Alarms(self.cluster.registry.alarms().clone()));
        }
        if let Some(reason) = self.cluster.overflow().filter(|_| self.cluster.disks_full) {
            return Some(Reply::Error(reason));
        }
        self.log_drains(
            false,
            BTreeSet::new(),
            Record::Alarm(event.clone(), self.cluster.wall_time()),
        );
        None
    }
}

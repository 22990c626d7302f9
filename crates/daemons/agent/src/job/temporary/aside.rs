//! Once this node's ranks have ended, tells the user which temporary files were set aside and not written again.

use std::rc::Rc;
use std::time::SystemTime;

use causeway_membership::Job;
use causeway_temporary::Instances;
use tokio::task::spawn_blocking;

use super::Temporary;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Settling {
    #[default]
    Needless,
    Due,
    Running,
}

impl Temporary {
    /// Says whether that is under way.
    pub(super) fn settle_undone(self: &Rc<Self>, job: &Job, delivers: bool) -> bool {
        let processes = self.processes.table();
        let mut running = processes.values().filter(|process| !process.finished).peekable();
        let is_idle = running.peek().is_none() && !delivers;
        self.idle_since.update(|since| is_idle.then(|| since.unwrap_or_else(SystemTime::now)));
        match (self.settling.get(), self.setup.known_setting()) {
            (Settling::Needless, _) if running.any(|process| process.tag().restored) => {
                self.settling.set(Settling::Due)
            }
            (Settling::Due, Some(setting)) if is_idle && job.rollback().is_none() => {
                self.settling.set(Settling::Running);
                let (this, journal) = (self.clone(), self.journal(setting, &Instances::default()));
                let here = job.node_name(self.scope.node.follower.node()).to_owned();
                self.scope.spawn(async move {
                    let kept = spawn_blocking(move || journal.undone_files().settle_undone()).await;
                    if let Some(text) = kept.ok().and_then(|kept| kept.notice(&here)) {
                        this.say_kept(text, false).await;
                    }
                    this.settling.set(Settling::Needless);
                    this.scope.touch();
                });
            }
            _ => {}
        }
        self.settling.get() == Settling::Running
    }
}

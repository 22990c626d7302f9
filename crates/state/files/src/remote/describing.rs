//! What the node knows of one file's status, and how it asks home for that.

use std::sync::Arc;

use causeway_fence::Horizon;
use fuser::INodeNo;
use tokio::sync::oneshot;

use super::extents::Extents;
use super::inode_cache::{InodeCache, State};
use super::inodes::Inode;
use super::knowledge::{Asked, Knowledge};
use super::opening::{access_for, truncates};
use crate::protocol::{Answer, BlobId, Handle, Opened, Outcome, Request, Stat, is_fresh};

impl InodeCache {
    pub fn is_fresh(&self, stat: &Stat) -> bool {
        is_fresh(stat.changed, self.session.time_at_home())
    }

    /// Goes before a question about a file, so that the answer need not cost its kept contents.
    pub fn verify(self: &Arc<Self>, number: INodeNo, asked: Asked) {
        self.send_verify(&mut self.state(), number, asked);
    }

    pub fn send_verify(self: &Arc<Self>, state: &mut State, number: INodeNo, asked: Asked) {
        let known = state.inodes.find(number).and_then(|inode| inode.knowledge.as_ref());
        let Some(digest) = known.and_then(Knowledge::digest) else { return };
        let Some((target, anchor)) = self.target(state, number) else { return };
        let (cache, request) = (self.clone(), Request::Verify { target, digest });
        self.session.call(request.anchored(anchor), move |outcome| {
            let mut state = cache.state();
            let inode = state.inodes.find(number).filter(|inode| inode.changed < asked.stamp);
            let known = inode.and_then(|inode| inode.knowledge.as_mut());
            // An answer to a later question may have brought other contents.
            let Some(known) = known.filter(|known| known.asked.stamp <= asked.stamp) else {
                return;
            };
            match stat_in(outcome) {
                Ok(stat) if stat.number() == number.0 => known.confirm(stat, asked),
                _ => known.extents = Extents::default(),
            }
        });
    }

    /// Whether the file's times are still by this node's clock.
    pub fn has_guessed_times(&self, number: INodeNo) -> bool {
        self.state()
            .inodes
            .get(number)
            .knowledge
            .as_ref()
            .is_some_and(|it| it.stamped_here.is_some())
    }

    pub fn describe(
        self: &Arc<Self>,
        horizon: Horizon,
        number: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        if let Some(stat) = inode.current(horizon).map(|known| known.stat) {
            drop(state);
            return then(Ok(Answer::Stat(stat)));
        }
        drop(state);
        self.ask_for_description(number, then)
    }

    pub fn ask_for_description(
        self: &Arc<Self>,
        number: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let (cache, asked) = (self.clone(), self.asking());
        self.verify(number, asked);
        self.call_about(number, Request::Stat, move |mut outcome| {
            let mut state = cache.state();
            if let Ok(Answer::Stat(stat)) = outcome {
                cache.learn(&mut state, number, (stat, None), asked);
            } else if let Some(Inode { is_orphan: true, knowledge: Some(last), .. }) =
                state.inodes.find(number)
            {
                outcome = Ok(Answer::Stat(Stat { links: 0, ..last.stat }));
            }
            drop(state);
            then(outcome);
        });
    }

    /// Takes home's description of a file. If it shows a fresh change, a program may take that for a sign
    /// that other files are ready, so all older knowledge is then in doubt.
    pub fn learn(
        &self,
        state: &mut State,
        number: INodeNo,
        (stat, blob): (Stat, Option<BlobId>),
        asked: Asked,
    ) {
        let Some(inode) = state.inodes.find(number) else { return };
        if number != INodeNo::ROOT && !inode.is_described_by(&stat) {
            // Its number has gone to a new file, which the kernel has yet to look up.
            inode.knowledge = None;
            return self.session.fence.doubt_before(asked.stamp);
        }
        let is_outdated =
            inode.knowledge.as_ref().is_some_and(|known| known.asked.stamp > asked.stamp);
        if is_outdated || inode.changed > asked.stamp {
            return;
        }
        let is_as_known = match &mut inode.knowledge {
            // A directory's times change with every name in it, which is news only once it is looked up.
            Some(known) => {
                known.update(stat, blob, asked) || inode.is_directory || number == INodeNo::ROOT
            }
            unknown => {
                *unknown = Some(Knowledge::new(stat, blob, asked));
                inode.outline.take().is_some()
            }
        };
        if !is_as_known && self.is_fresh(&stat) {
            self.session.fence.doubt_before(asked.stamp);
        }
    }

    /// For `access`, which the kernel calls straight after a lookup.
    pub fn is_known_to_permit(&self, horizon: Horizon, number: INodeNo, access: u32) -> bool {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        let is_current = inode.current(horizon).is_some();
        is_current && (access == libc::F_OK as u32 || inode.permits(access))
    }

    pub fn opened(
        &self,
        state: &mut State,
        number: INodeNo,
        (handle, flags): (Handle, u32),
        opened: Opened,
        asked: Asked,
    ) {
        let Opened { stat, blob, room, .. } = opened;
        state.add_file(number, handle, flags);
        state.rooms.insert(stat.device, room);
        let inode = state.inodes.get(number);
        // The descriptor that makes a file can write to it, whatever its mode.
        let by_mode = if stat.size == 0 { stat.mode >> 6 } else { u32::MAX };
        let before = if inode.permitted.1 == stat.mode { inode.permitted.0 } else { 0 };
        inode.permitted = (before | access_for(flags) & by_mode, stat.mode);
        if truncates(flags) {
            // The change is this node's own, and so is no news.
            let is_last = inode.changed < asked.stamp;
            inode.knowledge = is_last.then(|| Knowledge::new(stat, blob, asked));
        }
        self.learn(state, number, (stat, blob), asked);
    }

    /// Asks home about the file at once, whenever the answer is awaited.
    pub fn look(
        self: &Arc<Self>,
        number: INodeNo,
        handle: Handle,
        asked: Asked,
    ) -> impl Future<Output = ()> + use<> {
        let (cache, (looked, look)) = (self.clone(), oneshot::channel());
        self.verify(number, asked);
        self.session.call(Request::Look(handle), move |outcome| {
            if let Ok(Answer::Opened(opened)) = outcome {
                cache.learn(&mut cache.state(), number, (opened.stat, opened.blob), asked);
            }
            let _ = looked.send(());
        });
        async { look.await.unwrap_or_default() }
    }
}

pub fn stat_in(outcome: Outcome) -> Result<Stat, i32> {
    match outcome? {
        Answer::Stat(stat) => Ok(stat),
        _ => Err(libc::EIO),
    }
}

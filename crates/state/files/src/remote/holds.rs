//! Handles under which home keeps the files that the node has just looked up, as a kernel keeps an inode
//! between a lookup and its use. Through one, an open cannot miss its file, and so need not wait.

use std::sync::Arc;

use fuser::INodeNo;

use super::state::State;
use super::state::knowledge::TRUST_TIME;
use super::volume::Volume;
use crate::protocol::{Answer, Handle, Request, Stat};

/// Keeps a hold for as long as the answer that came with it can be believed.
pub fn take_hold(volume: &Arc<Volume>, state: &mut State, stat: &Stat, handle: Handle) {
    let (owned, number) = (volume.clone(), INodeNo(stat.number()));
    drop_hold(volume, state, number);
    state.holds.add(stat, handle);
    volume.runtime.spawn(async move {
        tokio::time::sleep(TRUST_TIME).await;
        let mut state = owned.state();
        if state.holds.get(number).is_some_and(|held| held.0 == handle) {
            drop_hold(&owned, &mut state, number);
        }
    });
}

pub fn drop_hold(volume: &Volume, state: &mut State, number: INodeNo) {
    if let Some(handle) = state.holds.remove(number) {
        volume.session.call(Request::Close(handle), drop);
    }
}

/// For a file that is being opened without a hold, and may well be opened again.
pub fn hold_open_file(volume: &Arc<Volume>, handle: Handle) {
    let (owned, hold) = (volume.clone(), volume.session.new_handle());
    volume.session.call(Request::Hold { handle, hold }, move |outcome| {
        if let Ok(Answer::Stat(stat)) = outcome {
            take_hold(&owned, &mut owned.state(), &stat, hold);
        }
    });
}

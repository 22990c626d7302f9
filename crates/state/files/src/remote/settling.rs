//! Settles the fence: asks home to make deferred changes visible, and tells the node when it has.

use std::sync::Arc;
use std::time::Duration;

use super::session::Session;
use crate::protocol::Request;

/// On NFS each flush is a commit, so a run of writes that nobody waits for gets one, after this pause.
const QUIET_TIME: Duration = Duration::from_millis(1);

pub async fn run(session: &Arc<Session>) -> ! {
    let fence = &session.fence;
    let mut asked = fence.raised();
    loop {
        let before = fence.raised();
        if before == asked {
            session.deferred.notified().await;
            continue;
        }
        tokio::time::sleep(QUIET_TIME).await;
        let mark = fence.raised();
        if mark == before || fence.wanted() > asked {
            asked = mark;
            let fence = fence.clone();
            session.call(Request::FlushAll, move |outcome| match outcome {
                Ok(_) => fence.settle(mark),
                Err(_) => fence.fail(),
            });
        }
    }
}

//! What must happen between a request and its reply, whatever the request is.

use std::sync::Arc;

use fuser::Request as Caller;

use super::Filesystem;
use crate::remote::volume::Volume;
use crate::remote::waits;

type Replier<R, T> = fn(R, Result<T, i32>);

impl Filesystem {
    /// What answers a request with `send`, and counts its caller's wait.
    pub(super) fn reply<R, T>(
        &self,
        caller: &Caller,
        reply: R,
        send: Replier<R, T>,
    ) -> impl FnOnce(Result<T, i32>) + use<R, T> {
        let (volume, thread) = (self.0.clone(), caller.pid());
        waits::timed(&self.0.cache.session.fence, thread, move |answer: Result<T, i32>| {
            if matches!(answer, Err(libc::ESTALE)) {
                volume.cache.state().holds.retrying.insert(thread);
            }
            send(reply, answer)
        })
    }

    /// Makes a change of names, which others may take for a sign that earlier stores are there, and
    /// whose answer the caller may take for such a sign.
    pub(super) fn change_name<R: Send + 'static, T: Send + 'static>(
        &self,
        caller: &Caller,
        (reply, send): (R, Replier<R, T>),
        change: impl FnOnce(&Arc<Volume>, Box<dyn FnOnce(Result<T, i32>) + Send>) + Send + 'static,
    ) {
        let (volume, reply) = (self.0.clone(), self.reply(caller, reply, send));
        let cache = volume.cache.clone();
        let then = move |answer| cache.with_fresh_pages(|| reply(answer));
        self.0.cache.after_stores(move |_| change(&volume, Box::new(then)));
    }
}

//! Reading a symbolic link, which the kernel also does to follow one.

use std::sync::Arc;

use bytes::Bytes;
use fuser::INodeNo;

use super::caller;
use super::inode_cache::InodeCache;
use crate::protocol::{Answer, Outcome, Request};
use crate::sight::Query;

pub fn read_link(
    cache: &Arc<InodeCache>,
    thread: u32,
    number: INodeNo,
    then: impl FnOnce(Outcome) + Send + 'static,
) {
    let (horizon, mut state) = (cache.horizon(thread), cache.state());
    let inode = state.inodes.get(number);
    if let Some(real) = inode.redirection.clone() {
        return then(Ok(Answer::Bytes(real.into_os_string().into_encoded_bytes().into())));
    }
    let changed = inode.current(horizon).map(|known| known.stat.changed);
    if let Some((_, contents)) = inode.link_contents.clone().filter(|link| Some(link.0) == changed)
    {
        return then(Ok(Answer::Bytes(contents)));
    }

    drop(state);
    let owned = cache.clone();
    cache.call_about(number, Request::ReadLink, move |outcome| {
        let cache = owned;
        let keep = move |cache: &InodeCache, contents: &Bytes| {
            cache.state().inodes.get(number).link_contents =
                changed.map(|changed| (changed, contents.clone()));
        };
        let Ok(Answer::LinkToScratch(contents, target)) = outcome else {
            if let Ok(Answer::Bytes(contents)) = &outcome {
                keep(&cache, contents);
            }
            return then(outcome);
        };
        cache.runtime.clone().spawn(async move {
            if cache.self_calls.clone().visit(target.clone().into()).await {
                keep(&cache, &contents);
            } else if !caller::is_reading_link(thread).await {
                // The rank must not take home's file for absent.
                return then(cache.session.ask(Request::Outside(Query::Lack(target))).await);
            }
            then(Ok(Answer::Bytes(contents)))
        });
    });
}

//! Lets some images of a snapshot arrive first, by leaving the streams of its other images unread meanwhile.
//!
//! Only reads wait, as they would for a slow supplier. A fetch that was not polled could keep a lock from the others.
//! So could one that reads while it holds a lock, and therefore no read waits while that lock is held.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use causeway_membership::ImageId;
use causeway_wire::JobId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Default)]
pub struct Precedence {
    /// A job's are all of one snapshot, and never none.
    first: RefCell<BTreeMap<JobId, BTreeSet<ImageId>>>,
    waiting: RefCell<BTreeMap<(JobId, ImageId), Vec<Waker>>>,
}

/// A stream that brings an image.
pub struct Admitted<'a, S> {
    precedence: &'a Precedence,
    job: JobId,
    image: ImageId,
    is_locked: &'a dyn Fn() -> bool,
    stream: S,
}

impl Precedence {
    pub fn set(&self, job: JobId, images: BTreeSet<ImageId>) {
        if images.is_empty() {
            self.first.borrow_mut().remove(&job);
        } else {
            self.first.borrow_mut().insert(job, images);
        }
        let mut waiting = self.waiting.borrow_mut();
        let freed = waiting.extract_if(.., |&(job, image), _| !self.holds_back(job, image));
        freed.flat_map(|(_, wakers)| wakers).for_each(Waker::wake);
    }

    /// `is_locked` says whether a fetch holds a lock that the first images may need.
    pub fn admit<'a, S>(
        &'a self,
        job: JobId,
        image: ImageId,
        is_locked: &'a dyn Fn() -> bool,
        stream: S,
    ) -> Admitted<'a, S> {
        Admitted { precedence: self, job, image, is_locked, stream }
    }

    fn holds_back(&self, job: JobId, image: ImageId) -> bool {
        self.first.borrow().get(&job).is_some_and(|first| {
            first.first().is_some_and(|it| it.snapshot == image.snapshot) && !first.contains(&image)
        })
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Admitted<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.precedence.holds_back(self.job, self.image) || (self.is_locked)() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let mut waiting = self.precedence.waiting.borrow_mut();
        let wakers = waiting.entry((self.job, self.image)).or_default();
        if !wakers.iter().any(|waker| waker.will_wake(context.waker())) {
            wakers.push(context.waker().clone());
        }
        Poll::Pending
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Admitted<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::{MemberId, SnapshotId};
    use futures::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn only_the_rest_of_the_same_snapshot_waits_and_only_until_the_first_are_in() {
        let image =
            |snapshot, member| ImageId { snapshot: SnapshotId(snapshot), member: MemberId(member) };
        let precedence = Precedence::default();
        let read = async |job, image| {
            precedence.admit(JobId(job), image, &|| false, &[7][..]).read_u8().await.unwrap()
        };
        precedence.set(JobId(1), BTreeSet::from([image(2, 0)]));
        for (job, image) in [(1, image(2, 0)), (1, image(1, 1)), (2, image(2, 1))] {
            assert_eq!(read(job, image).now_or_never(), Some(7));
        }
        assert_eq!(read(1, image(2, 1)).now_or_never(), None);
        let mut locking = precedence.admit(JobId(1), image(2, 1), &|| true, &[7][..]);
        assert!(
            locking.read_u8().now_or_never().is_some(),
            "it would keep its lock from the first"
        );
        let mut held = futures::stream::FuturesUnordered::from_iter([read(1, image(2, 1))]);
        assert_eq!(futures::StreamExt::next(&mut held).now_or_never(), None);
        precedence.set(JobId(1), BTreeSet::new());
        assert_eq!(futures::StreamExt::next(&mut held).await, Some(7));
    }
}

//! Puts the images that this node has in memory on its disk, behind the job.

use std::cell::RefMut;
use std::collections::BTreeMap;
use std::rc::Rc;

use causeway_membership::{Blame, ImageId, Job, Progress, Route};
use causeway_mover::RoomError;
use causeway_wire::JobId;
use tokio_util::task::AbortOnDropHandle;

use super::{Holding, Images, image_key};
use crate::node::Node;
use crate::timeline::mark;

impl Images {
    pub fn writes(&self, job: JobId) -> BTreeMap<ImageId, Progress> {
        let held = self.held.borrow();
        let images = held.get(&job).into_iter().flatten();
        images.filter_map(|(&image, it)| Some((image, it.write.as_ref()?.0.clone()))).collect()
    }

    fn holding(&self, job: JobId, image: ImageId) -> Option<RefMut<'_, Holding>> {
        RefMut::filter_map(self.held.borrow_mut(), |all| all.get_mut(&job)?.get_mut(&image)).ok()
    }
}

impl Node {
    pub fn write_image(self: &Rc<Self>, job: JobId, image: ImageId) {
        let node = self.clone();
        let task = tokio::task::spawn_local(async move {
            let stays_in_memory = |job: &Job| {
                job.snapshot(image.snapshot).is_some_and(|it| it.route == Route::Memory)
            };
            let written = tokio::select! {
                written = node.mover.write_image(image_key(job, image)) => written,
                _ = node.replica_when(job, stays_in_memory) => return,
            };
            let progress = match written {
                Ok(()) => Progress::Done,
                Err(cause) => node.note_failed_write(job, image, cause).await,
            };
            mark("written", image.member);
            if let Some(Holding { write: Some(write), .. }) =
                node.images.holding(job, image).as_deref_mut()
            {
                write.0 = progress;
            }
            node.images.acquired.notify_one();
        });
        let write = (Progress::Working, AbortOnDropHandle::new(task));
        self.images.holding(job, image).expect("only a listed image is written").write =
            Some(write);
    }

    async fn note_failed_write(&self, job: JobId, image: ImageId, cause: RoomError) -> Progress {
        let replica = self.replica_when(job, |_| true).await;
        let is_own = replica.seat(image.member).is_some_and(|it| it.node == self.follower.node());
        if is_own && matches!(cause, RoomError::Disk(_)) {
            self.images.note_no_room(job, image.snapshot);
        }
        let rank = replica.map().rank(image.member).unwrap_or_default();
        Progress::Failed(Blame::Node.of(format!("cannot write the image of rank {rank}: {cause}")))
    }
}

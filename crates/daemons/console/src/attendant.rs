//! What a console does for its job unasked: it measures and records it, warns of obstacles and cuts, checks each `grow`,
//! reunites tied ranks, takes it off nodes that drain themselves or stay slow, and onto nodes on offer.

use std::sync::Arc;
use std::time::Duration;

use causeway_membership::Job;
use causeway_membership_driver::Client;
use causeway_resize::{
    heed_warnings, leave_full_disks, leave_slow_nodes, name_slow_relays, record,
    reunite_on_request, review, tend_offer,
};
use tokio::sync::{Notify, oneshot};

use super::{cuts, meter, outlook, recent};

/// Time for the last reading of the links, even with a relay dead, and for logging it.
const LAST_READING_WAIT: Duration = Duration::from_secs(1);

pub struct Attendant {
    has_measured: oneshot::Receiver<()>,
}

impl Attendant {
    /// It has a thread of its own, so that planning holds up no output and no file.
    pub fn start(
        client: &Client,
        job: &Arc<Job>,
        parted: Arc<Notify>,
        files: causeway_files::Server,
    ) -> std::io::Result<Self> {
        let (client, id, watch) = (client.clone(), job.id(), client.watch(job.clone()));
        let (done, has_measured) = oneshot::channel();
        let reviews = client.mesh().listen(review::SERVICE);
        let lookers = client.mesh().listen_to_readers_too(recent::SERVICE);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("attendant".into()).spawn(move || {
            let reviews = review::review_grows(&client, reviews, watch.clone());
            let reunions = reunite_on_request(&client, id, &parted);
            let outlook = outlook::warn_of_obstacles(&client, watch.clone());
            let offer = tend_offer(&client, watch.clone());
            let slow_nodes = leave_slow_nodes(&client, watch.clone());
            let full_disks = leave_full_disks(&client, watch.clone());
            let slow_relays = name_slow_relays(&client, watch.clone());
            let recordings = record(&client, watch.clone());
            let cuts = cuts::announce(client.mesh(), watch.clone());
            let sampler = recent::Sampler::new(files);
            let recent = sampler.serve(&client, lookers, watch.clone());
            let measure = async {
                meter::measure(&client, &sampler, watch).await;
                drop(done);
            };
            runtime.block_on(async {
                tokio::join!(
                    measure,
                    recent,
                    recordings,
                    cuts,
                    heed_warnings(&client, id),
                    reviews,
                    reunions,
                    outlook,
                    offer,
                    slow_nodes,
                    full_disks,
                    slow_relays
                )
            });
        })?;
        Ok(Self { has_measured })
    }

    /// Call this when the job is closed.
    pub async fn finish(self) {
        tokio::time::timeout(LAST_READING_WAIT, self.has_measured).await.ok();
    }
}

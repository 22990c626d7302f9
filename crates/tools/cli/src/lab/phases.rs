//! Following a job's resizes closely enough to aim a fault at one phase. `status` cannot: it waits
//! for answers from other domains.

use std::io::{self, Write};

use causeway_membership_driver::Client;
use causeway_mesh::Cluster;

pub fn follow(cluster: &Cluster, name: &str) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let client = Client::connect(cluster).await?;
        let mut watch = client.watch(client.job(name).await?);
        let mut shown = "";
        loop {
            let job = watch.borrow_and_update().clone();
            // Of drains that overlap, one whose ranks stand still comes first.
            let preparing = job.open_attempts().find(|attempt| attempt.is_preparing());
            let phase = preparing.or(job.attempt()).map_or("idle", |attempt| attempt.phase.name());
            if job.is_closed() {
                return Ok(());
            }
            if std::mem::replace(&mut shown, phase) != phase {
                writeln!(io::stdout(), "{phase}")?;
            }
            watch.changed().await?;
        }
    })
}

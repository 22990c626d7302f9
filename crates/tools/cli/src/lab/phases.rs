//! Following a job's resizes closely enough to aim a fault at one phase. `status` cannot: it waits
//! for answers from other domains.

use std::io::{self, Write};

use causeway_membership::Phase;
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
            let phase = match job.attempt().map(|attempt| attempt.phase) {
                _ if job.is_closed() => return Ok(()),
                None => "idle",
                Some(Phase::Staging) => "staging",
                Some(Phase::Preparing(_)) => "preparing",
                Some(Phase::Adopting(_)) => "adopting",
            };
            if std::mem::replace(&mut shown, phase) != phase {
                writeln!(io::stdout(), "{phase}")?;
            }
            watch.changed().await?;
        }
    })
}

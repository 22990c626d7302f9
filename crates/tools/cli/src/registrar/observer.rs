//! What the leading registrar does as a reader of its own cluster: it gathers metrics, and tells events.
//!
//! All of it runs on a thread of its own, so the log waits for none of it.

use std::cell::{Cell, LazyCell};
use std::time::Duration;

use causeway_fleet::Fleets;
use causeway_membership_driver::Client;
use causeway_mesh::Mesh;
use causeway_mesh::metrics::{COLLECTION_TIME_MAX, Metrics};
use causeway_registrar::Gauges;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use super::events;
use crate::inspect;

/// Any local user may scrape, and must not keep the cluster busy with it.
const GATHERING_GAP: Duration = Duration::from_secs(1);

/// Reads the registrar's figures from any thread.
#[derive(Clone)]
pub struct Observer {
    mesh: Mesh,
    gauges: watch::Receiver<Gauges>,
    scrapes: mpsc::UnboundedSender<oneshot::Sender<Metrics>>,
}

impl Observer {
    pub fn start(mesh: &Mesh, gauges: watch::Receiver<Gauges>) -> std::io::Result<Self> {
        let (scrapes, mut readers) = mpsc::unbounded_channel::<oneshot::Sender<Metrics>>();
        let this = Self { mesh: mesh.clone(), gauges: gauges.clone(), scrapes };
        let (mesh, runtime) =
            (mesh.clone(), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let observe = move || {
            // A registrar that nobody scrapes, and that has no `on_event`, sends nothing for either.
            let client = LazyCell::new(|| Client::new(&mesh));
            let failures = Cell::new(0);
            let answer_scrapes = async {
                while let Some(first) = readers.recv().await {
                    let metrics = gather(&client, failures.get()).await;
                    let others = std::iter::from_fn(|| readers.try_recv().ok());
                    others.chain([first]).for_each(|reader| drop(reader.send(metrics.clone())));
                    sleep(GATHERING_GAP).await;
                }
            };
            let file = mesh.cluster().file.clone();
            let tell =
                events::tell(|| Client::clone(&client), &file, || gauges.borrow().leads, &failures);
            runtime.block_on(async { tokio::join!(answer_scrapes, tell) })
        };
        std::thread::Builder::new().name("observer".into()).spawn(observe)?;
        Ok(this)
    }

    pub async fn read(self) -> Metrics {
        let gauges = self.gauges.borrow().clone();
        let mut metrics = gauges.metrics(&self.mesh.cluster());
        if gauges.leads {
            let (sender, receiver) = oneshot::channel();
            self.scrapes.send(sender).ok();
            let gathered = timeout(COLLECTION_TIME_MAX, receiver).await;
            metrics.append(gathered.ok().and_then(Result::ok).unwrap_or_else(|| concluded(None)));
        }
        metrics
    }
}

async fn gather(client: &Client, failures: u64) -> Metrics {
    let fleets = Fleets::load(&client.mesh().cluster()).unwrap_or_else(|error| {
        tracing::warn!("the metrics have no costs: {error:#}");
        Fleets::default()
    });
    let gathered = timeout(COLLECTION_TIME_MAX, inspect::metrics::gather(client, &fleets)).await;
    let gathered = gathered.unwrap_or_else(|late| Err(late.into()));
    let mut metrics = concluded(
        gathered.inspect_err(|error| tracing::info!("no status for a scrape: {error:#}")).ok(),
    );
    metrics.add(
        "event_failures_total",
        "Events at which the `on_event` program failed",
        &[],
        failures as f64,
    );
    metrics
}

fn concluded(gathered: Option<Metrics>) -> Metrics {
    let is_complete = f64::from(gathered.is_some());
    let mut metrics = gathered.unwrap_or_default();
    metrics.add(
        "status_up",
        "Whether the leader got the cluster's status in time",
        &[],
        is_complete,
    );
    metrics
}

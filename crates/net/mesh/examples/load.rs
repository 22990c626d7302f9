//! Loads the relays with no MPI above them: small datagrams at a fixed rate, bulk streams, or both.
//! Each copy is an agent that sends to the copies in another domain and checks what it receives. Latency runs from the
//! time at which a message was due, so all copies must share a clock. `bench/relays` drives it.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use causeway_mesh::{Cluster, Header, Kind, Mesh, Receiver, Stream};
use causeway_wire::{HostId, Lane, Role};
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MESSAGE_BYTES: usize = 150;
const BLOCK_BYTES: usize = 256 << 10;
const TICK: Duration = Duration::from_micros(250);

#[derive(Parser)]
struct Arguments {
    #[arg(long, env = "CAUSEWAY_CLUSTER")]
    cluster: PathBuf,
    #[arg(long)]
    domain: String,
    #[arg(long)]
    name: String,
    /// The domain to send to. Streams go to the copy there that has this name
    #[arg(long)]
    to: Option<String>,
    /// The copies there that take turns at the messages [default: the one that has this name]
    #[arg(long, value_delimiter = ',')]
    receivers: Vec<String>,
    /// Messages a second
    #[arg(long, default_value_t = 0)]
    rate: u64,
    #[arg(long, default_value_t = 0)]
    streams: usize,
    /// When all copies start, in seconds since 1970
    #[arg(long)]
    start: f64,
    #[arg(long)]
    seconds: f64,
    /// Seconds that the figures leave out
    #[arg(long)]
    warm_up: f64,
}

fn now() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

async fn sleep_until(time: f64) {
    tokio::time::sleep(Duration::from_secs_f64((time - now()).max(0.0))).await;
}

struct Tally {
    measured: std::ops::Range<f64>,
    /// Microseconds, for the messages that were due in the measured time.
    latencies: Mutex<Histogram<u64>>,
    /// What arrived in the measured time.
    messages: AtomicU64,
    stream_bytes: AtomicU64,
    all_messages: AtomicU64,
}

struct Counter(Arc<Tally>);

impl Receiver for Counter {
    fn receive(&self, datagrams: &[(Header, &[u8])]) {
        let (tally, now) = (&self.0, now());
        let mut latencies = tally.latencies.lock();
        for (_, message) in datagrams {
            let (due, body) = message.split_first_chunk::<8>().expect("a message has a time");
            assert!(body == [due[0]; MESSAGE_BYTES - 8], "a message changed");
            let due = f64::from_le_bytes(*due);
            if tally.measured.contains(&due) {
                latencies.saturating_record(((now - due) * 1e6) as u64);
            }
        }
        let count = datagrams.len() as u64;
        tally.messages.fetch_add(if tally.measured.contains(&now) { count } else { 0 }, Relaxed);
        tally.all_messages.fetch_add(count, Relaxed);
    }
}

/// Returns how many it sent. It falls behind while the mesh pushes back.
fn send_messages(mesh: &Mesh, receivers: &[HostId], rate: u64, start: f64, end: f64) -> u64 {
    let mut sent = 0;
    while now() < end {
        let due_count = ((now() - start) * rate as f64) as u64;
        mesh.send_batch(|sender| {
            while sent < due_count {
                let due = (start + sent as f64 / rate as f64).to_le_bytes();
                let to = receivers[sent as usize % receivers.len()];
                let header = Header::new(Kind::Deferred, Lane::Small, mesh.id(), to);
                if sender.try_send(header, &[&due, &[due[0]; MESSAGE_BYTES - 8]]).is_err() {
                    break;
                }
                sent += 1;
            }
        });
        std::thread::sleep(TICK);
    }
    sent
}

async fn send_blocks(mut stream: Stream) -> std::io::Result<()> {
    let mut block = vec![0; BLOCK_BYTES];
    for number in (0..=u8::MAX).cycle() {
        block.fill(number);
        stream.write_all(&block).await?;
    }
    Ok(())
}

async fn receive_blocks(mut stream: Stream, tally: Arc<Tally>) {
    let mut block = vec![0; BLOCK_BYTES];
    for number in (0..=u8::MAX).cycle() {
        if stream.read_exact(&mut block).await.is_err() {
            return;
        }
        if block[0] != number || block[1..] != block[..BLOCK_BYTES - 1] {
            eprintln!("a stream changed");
            std::process::exit(1);
        }
        if tally.measured.contains(&now()) {
            tally.stream_bytes.fetch_add(BLOCK_BYTES as u64, Relaxed);
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Arguments {
        cluster,
        domain,
        name,
        to,
        mut receivers,
        rate,
        streams,
        start,
        seconds,
        warm_up,
    } = Arguments::parse();
    let filter = tracing_subscriber::EnvFilter::from_env("CAUSEWAY_LOG");
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    let cluster = Cluster::load(&cluster)?;
    let mesh = Mesh::join(&cluster, Role::Agent, cluster.domain_named(&domain)?.id, &name).await?;
    let end = start + seconds;
    let tally = Arc::new(Tally {
        measured: start + warm_up..end,
        latencies: Mutex::new(Histogram::new_with_bounds(1, 100_000_000, 3)?),
        messages: AtomicU64::new(0),
        stream_bytes: AtomicU64::new(0),
        all_messages: AtomicU64::new(0),
    });
    mesh.set_receiver(Counter(tally.clone()));
    let (mut listener, receiving) = (mesh.listen("load"), tally.clone());
    tokio::spawn(async move {
        loop {
            tokio::spawn(receive_blocks(listener.accept().await, receiving.clone()));
        }
    });
    sleep_until(start).await;
    ensure!(mesh.reach().borrow().unreachable.is_empty(), "{name} was not connected in time");
    let mut sent = 0;
    if let Some(to) = to {
        let domain = cluster.domain_named(&to)?.id;
        let id = |name: &String| HostId::new(domain, Role::Agent, name);
        receivers.extend(receivers.is_empty().then(|| name.clone()));
        let (to, receivers) = (id(&name), Vec::from_iter(receivers.iter().map(id)));
        let open = |_| tokio::spawn(send_blocks(mesh.connect(to, "load", Lane::Bulk)));
        let (writers, mesh): (Vec<_>, _) = ((0..streams).map(open).collect(), mesh.clone());
        let sender =
            tokio::task::spawn_blocking(move || send_messages(&mesh, &receivers, rate, start, end));
        sent = sender.await.context("the sender failed")?;
        writers.iter().for_each(tokio::task::JoinHandle::abort);
    }
    sleep_until(end + 1.0).await;
    let latencies = tally.latencies.lock();
    let counts = latencies
        .iter_recorded()
        .map(|each| format!("[{},{}]", each.value_iterated_to(), each.count_at_value()));
    println!(
        r#"{{"sent":{sent},"received":{},"messages":{},"stream_bytes":{},"latencies":[{}]}}"#,
        tally.all_messages.load(Relaxed),
        tally.messages.load(Relaxed),
        tally.stream_bytes.load(Relaxed),
        counts.collect::<Vec<_>>().join(",")
    );
    Ok(())
}

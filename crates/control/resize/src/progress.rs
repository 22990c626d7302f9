//! How far a resize has come, as the relays' byte counts tell.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use causeway_mesh::{LinkStatistics, Mesh};
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};

/// How long a relay may take to give its counts. A dead one must not hold a command up.
pub const LINKS_WAIT: Duration = Duration::from_millis(400);

const POLL_EVERY: Duration = Duration::from_secs(1);
const LOG_EVERY: Duration = Duration::from_secs(5);

/// What all relays have sent over the wide area since `before`, for this job or any other.
pub async fn bytes_since(mesh: &Mesh, before: &[LinkStatistics]) -> u64 {
    let sent = |link: &LinkStatistics| {
        let earlier = before.iter().find(|old| (old.from, old.to) == (link.from, link.to))?;
        Some(link.sent_bytes.checked_sub(earlier.sent_bytes).unwrap_or(link.sent_bytes))
    };
    mesh.all_links(LINKS_WAIT).await.iter().filter_map(sent).sum()
}

/// Keeps a bar on a terminal, or else writes a line now and then, until it is dropped.
pub async fn show(mesh: &Mesh, before: &[LinkStatistics], expected_bytes: u64) -> Infallible {
    if expected_bytes == 0 {
        return std::future::pending().await;
    }
    let style = ProgressStyle::with_template(
        "moving {wide_bar} {decimal_bytes} of about {decimal_total_bytes}, {eta} left",
    );
    let bar = ProgressBar::new(expected_bytes).with_style(style.expect("the template is valid"));
    let mut logged = Instant::now();
    loop {
        tokio::time::sleep(POLL_EVERY).await;
        let bytes = bytes_since(mesh, before).await;
        bar.set_position(bytes.min(expected_bytes));
        if bar.is_hidden() && bytes < expected_bytes && logged.elapsed() >= LOG_EVERY {
            eprintln!("moved {} of about {}", DecimalBytes(bytes), DecimalBytes(expected_bytes));
            logged = Instant::now();
        }
    }
}

//! Whether a new connection's path carries full-sized packets.
//!
//! A switch with too small an MTU, and no ICMP, passes a handshake and drops every large packet. The
//! hop would be made again and again, and never yield to another way (RFC 2923, 2.1).

use std::time::Duration;

use anyhow::Context;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::handshake::Connection;
use crate::within;

/// It fills a jumbo frame, and fits TCP's first window.
const PROBE_BYTES: usize = 9000;
/// Time for TCP to repeat a lost packet three times inside a domain.
const TIMEOUT: Duration = Duration::from_secs(3);

/// Both ends call it. Each returns once it has had the other's probe, and heard that its own arrived.
pub async fn prove(connection: &mut Connection) -> anyhow::Result<()> {
    let exchange = async {
        for bytes in [PROBE_BYTES, 1] {
            let mut probe = vec![0; bytes];
            connection.write_all(&probe).await?;
            connection.flush().await?;
            connection.read_exact(&mut probe).await?;
        }
        std::io::Result::Ok(())
    };
    within(TIMEOUT, exchange).await.unwrap_or(Err(std::io::ErrorKind::TimedOut.into())).context(
        "it answered, but full-sized packets did not get through; check the MTU of the path",
    )
}

//! TCP sockets, set up as Causeway's connections need them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, anyhow};
use causeway_link::Tally;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::handshake::Connection;
use crate::names;

/// Short, so that a fresh SYN follows soon after a cut heals.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Longer than a round trip, so that a host whose route is right makes one connection (RFC 8305, 5).
const SECOND_SOURCE_AFTER: Duration = Duration::from_millis(250);
/// It fits an MTU of 1280, the least that IPv6 allows, and binds both directions.
const PUBLIC_SEGMENT_BYTES: u32 = 1220;
const LOCAL_BUFFER_BYTES: usize = 1 << 20;
/// Between a relay and a member, where small messages wait behind what the buffer holds of bulk data.
/// It is enough for 4 Gbit/s at a round trip of 0.5 ms, and a stream uses all of a domain's relays.
const MEMBER_BUFFER_BYTES: usize = 256 << 10;
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(3);
/// Pings use only one of a link's connections, and the path of another can fail alone. This allows for
/// five losses in a row of one segment on the longest link.
const WIDE_UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(12);
/// Linux ends an idle connection once that time has passed in silence and a keep-alive is unanswered. These
/// fit nine into it.
const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(3);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// What a connection joins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Span {
    /// A relay and a host of its domain that is no relay.
    Member,
    /// Any other two hosts of one domain.
    Local,
    /// Two domains.
    Wide,
}

/// A socket that starts with Cubic. One that starts with BBR, where that is the system's default,
/// stays paced whatever it is changed to, and a local burst of 64 KB then takes 10 ms.
pub fn socket_for(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let options = SockRef::from(&socket);
    // Any user may choose Reno.
    let _ = options.set_tcp_congestion(b"cubic").or_else(|_| options.set_tcp_congestion(b"reno"));
    Ok(socket)
}

pub fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = socket_for(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

/// Any port on every interface; or on loopback alone, if that is where `like` is.
pub fn any_port(like: SocketAddr) -> SocketAddr {
    match (like.is_ipv4(), like.ip().is_loopback()) {
        (true, true) => (Ipv4Addr::LOCALHOST, 0).into(),
        (true, false) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        (false, true) => (Ipv6Addr::LOCALHOST, 0).into(),
        (false, false) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

/// Each address of a name gets the whole time-out, and the look-up uses none of it.
/// A path that `is_public` may lead through a tunnel, behind firewalls that pass no ICMP.
/// A firewall may let out only a host's `own` address, so that is tried beside the route's choice of a source.
pub async fn connect(
    address: &str,
    is_public: bool,
    own: Option<&str>,
) -> anyhow::Result<TcpStream> {
    let mut cause = None;
    for address in names::addresses(address).await? {
        let mut usual = pin!(connect_from(None, address, is_public));
        let mut second = pin!(async {
            sleep(SECOND_SOURCE_AFTER).await;
            let own = timeout(CONNECT_TIMEOUT, names::resolve(own?)).await.ok()?.ok()?;
            let (routed, own) = (routed_source(address).ok()?, own.ip());
            let is_other = own != routed && own.is_ipv4() == routed.is_ipv4() && !own.is_loopback();
            is_other.then_some(())?;
            let both = || format!("from {routed} and from {own}");
            Some(connect_from(Some(own), address, is_public).await.with_context(both))
        });
        let connected = tokio::select! {
            first = &mut usual => match first {
                Ok(socket) => Ok(socket),
                Err(error) if own.is_none() => Err(error),
                Err(error) => second.await.unwrap_or(Err(error)),
            },
            first = &mut second => match first {
                Some(Ok(socket)) => Ok(socket),
                Some(Err(error)) => usual.await.or(Err(error)),
                None => usual.await,
            },
        };
        match connected {
            Ok(socket) => return Ok(socket),
            Err(error) => cause.get_or_insert(error),
        };
    }
    Err(cause.expect("a name has an address"))
}

async fn connect_from(
    source: Option<IpAddr>,
    address: SocketAddr,
    is_public: bool,
) -> anyhow::Result<TcpStream> {
    let socket = socket_for(address)?;
    if is_public {
        SockRef::from(&socket).set_tcp_mss(PUBLIC_SEGMENT_BYTES)?;
    }
    if let Some(source) = source {
        socket.bind((source, 0).into())?;
    }
    let connected = timeout(CONNECT_TIMEOUT, socket.connect(address)).await;
    Ok(connected.map_err(|_| anyhow!("no answer; is the port open in the firewall?"))??)
}

/// Connecting a datagram socket sends nothing.
fn routed_source(address: SocketAddr) -> std::io::Result<IpAddr> {
    let socket = UdpSocket::bind(any_port(address))?;
    socket.connect(address)?;
    Ok(socket.local_addr()?.ip())
}

/// Each of these is a preference: the system may refuse it.
pub fn tune(connection: &Connection, span: Span) {
    let socket = SockRef::from(connection.get_ref().0.get_ref());
    // Packets wait in the outbox, where lanes can pass each other, and not in the kernel.
    let _ = socket.set_tcp_notsent_lowat(128 << 10);
    let wide = span == Span::Wide;
    // The same goes for the receiving kernel, whose buffer would grow to many milliseconds. A size
    // that is set no longer grows, so it is set only where the system allows all of it.
    static BUFFER_BYTES_MAX: LazyLock<usize> = LazyLock::new(|| {
        let limit = std::fs::read_to_string("/proc/sys/net/core/rmem_max").unwrap_or_default();
        limit.trim().parse().unwrap_or(0)
    });
    let buffer_bytes = if span == Span::Member { MEMBER_BUFFER_BYTES } else { LOCAL_BUFFER_BYTES };
    if !wide && buffer_bytes <= *BUFFER_BYTES_MAX {
        let _ = socket.set_recv_buffer_size(buffer_bytes);
    }
    // A dead connection would otherwise stay silent all through TCP's back-off.
    let patience = if wide { WIDE_UNACKNOWLEDGED_MAX } else { UNACKNOWLEDGED_MAX };
    let _ = socket.set_tcp_user_timeout(Some(patience));
    if wide {
        // Cubic collapses under random loss.
        let _ = socket.set_tcp_congestion(b"bbr");
        // Closing resets, which tells the other relay at once even if only this direction works.
        let _ = socket.set_linger(Some(Duration::ZERO));
        // Keeps an idle connection in the tables of address translators.
        let keep_alive = socket2::TcpKeepalive::new().with_time(KEEP_ALIVE_AFTER);
        let _ = socket.set_tcp_keepalive(&keep_alive.with_interval(KEEP_ALIVE_INTERVAL));
    }
}

/// Reads the kernel's counts of a connection's segments. It must not outlive the connection.
pub struct SegmentCounter {
    socket: RawFd,
    sent: u32,
    repeated: u32,
    /// How many looks in a row have found it waiting after a time-out, with nothing acknowledged since.
    stalled_looks: u32,
}

impl SegmentCounter {
    pub fn new(connection: &Connection) -> Self {
        let socket = connection.get_ref().0.get_ref().as_raw_fd();
        Self { socket, sent: 0, repeated: 0, stalled_looks: 0 }
    }

    /// Whether the last two calls of [`Self::add_to`] found it backing off.
    pub fn is_stalled(&self) -> bool {
        self.stalled_looks >= 2
    }

    /// Adds the segments of data since the last call. Each retransmission stands for one that was lost.
    #[allow(unsafe_code)]
    pub fn add_to(&mut self, tally: &mut Tally) -> std::io::Result<()> {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the structure is plain numbers, and the kernel writes at most `length` bytes of it.
        let (result, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let place = (&raw mut info).cast();
            (libc::getsockopt(self.socket, libc::SOL_TCP, libc::TCP_INFO, place, &mut length), info)
        };
        if result != 0 {
            return Err(std::io::Error::last_os_error());
        }
        let sent = info.tcpi_data_segs_out.wrapping_sub(self.sent);
        let repeated = info.tcpi_total_retrans.wrapping_sub(self.repeated);
        (self.sent, self.repeated) = (info.tcpi_data_segs_out, info.tcpi_total_retrans);
        self.stalled_looks = if info.tcpi_retransmits > 0 { self.stalled_looks + 1 } else { 0 };
        tally.sent += u64::from(sent);
        tally.arrived += u64::from(sent.saturating_sub(repeated));
        Ok(())
    }
}

/// Whether this process may use BBR.
pub fn has_bbr() -> bool {
    TcpSocket::new_v4().and_then(|socket| SockRef::from(&socket).set_tcp_congestion(b"bbr")).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn neither_end_of_a_new_connection_starts_with_bbr() {
        let listener = listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let dialled = socket_for(address).unwrap().connect(address).await.unwrap();
        for socket in [dialled, listener.accept().await.unwrap().0] {
            let name = SockRef::from(&socket).tcp_congestion().unwrap();
            assert!(name.starts_with(b"cubic") || name.starts_with(b"reno"), "{name:?}");
        }
    }
}

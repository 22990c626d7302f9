//! Mutual TLS, then one greeting each way. Who a host is comes from its certificate alone; the
//! greeting only adds its name within the role and domain that the certificate grants.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use causeway_cluster::{Cluster, Credentials, Grant, SERVER_NAME, check_name, role_name};
use causeway_wire::{DomainId, HostId, Lane, PROTOCOL_VERSION, Role, codec};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ServerConfig};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::full_size;

/// Several times a greeting with the longest name.
const GREETING_BYTES_MAX: usize = 1024;
/// TLS reads one record at a time, so a buffer below it saves most system calls.
const SOCKET_BUFFER_BYTES: usize = 64 << 10;

pub type Connection = TlsStream<BufReader<TcpStream>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub name: String,
    /// What its own cluster file calls its domain.
    pub domain_name: String,
    /// Random for each start of a host.
    pub incarnation: u64,
    /// Where it listens, or zero.
    pub port: u16,
    /// Where its domain's agents should call it, if not at the address that it calls from.
    pub address: Option<std::net::IpAddr>,
    /// Random for each hop, chosen by the host that dials.
    pub session: u64,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Hop,
    /// One more connection for a lane of the hop with this session.
    Stripe(Lane),
}

/// An authenticated host at the other end of a connection.
#[derive(Clone, Debug)]
pub struct Peer {
    pub id: HostId,
    pub grant: Grant,
    pub address: SocketAddr,
    /// This host's address toward it, with no port.
    pub source: SocketAddr,
    pub greeting: Greeting,
}

pub struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    domain: DomainId,
}

impl Tls {
    pub fn new(credentials: &Credentials) -> anyhow::Result<Tls> {
        let domain = Grant::of(&credentials.certificate)?.domain;
        let (client, server) = credentials.to_tls()?;
        Ok(Tls { client: Arc::new(client), server: Arc::new(server), domain })
    }

    /// `may_greet` is asked once the other host has shown its certificate.
    pub async fn connect(
        &self,
        socket: TcpStream,
        own: &Greeting,
        expected: HostId,
        cluster: &Cluster,
        may_greet: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<(Connection, Peer)> {
        let address = socket.peer_addr()?;
        let socket = BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket);
        let connector = TlsConnector::from(self.client.clone());
        let connected = connector.connect(ServerName::try_from(SERVER_NAME)?, socket).await;
        let mut connection = TlsStream::from(connected.context(TLS_FAILED)?);
        // A greeting replaces the connection that the other host has with this one, so none goes to a stranger.
        let grant = grant_of(connection.get_ref().1.peer_certificates())?;
        ensure!(
            (grant.domain, grant.role) == (expected.domain(), expected.role()),
            "the host there has the role {} in domain {}; check the cluster file",
            role_name(grant.role),
            cluster.domain_name(grant.domain)
        );
        may_greet()?;
        write(&mut connection, PROTOCOL_VERSION, own).await?;
        let answer: Result<Greeting, String> = read(&mut connection).await?;
        let mut greeting = answer.map_err(|cause| anyhow!("it refused this host: {cause:?}"))?;
        greeting.session = own.session;
        let peer = identify(&connection, greeting, address, cluster)?;
        let name = &peer.greeting.name;
        ensure!(peer.id == expected, "the host there is {name}; check the cluster file");
        self.finish(connection, peer).await
    }

    /// A host that has credentials, but that `admit` or the cluster file refuses, is told why.
    pub async fn accept(
        &self,
        socket: TcpStream,
        own: &Greeting,
        cluster: &Cluster,
        admit: impl FnOnce(&Peer) -> anyhow::Result<()>,
    ) -> anyhow::Result<(Connection, Peer)> {
        let address = socket.peer_addr()?;
        let socket = BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket);
        let accepted = TlsAcceptor::from(self.server.clone()).accept(socket).await;
        let mut connection = TlsStream::from(accepted.context(TLS_FAILED)?);
        let peer = read(&mut connection).await.and_then(|greeting| {
            let peer = identify(&connection, greeting, address, cluster)?;
            admit(&peer).map(|()| peer)
        });
        let answer = peer.as_ref().map(|_| own).map_err(|error| format!("{error:#}"));
        let written = write(&mut connection, PROTOCOL_VERSION, &answer).await;
        let peer = peer?;
        written?;
        self.finish(connection, peer).await
    }

    /// A link between domains is not probed, since QUIC finds the MTU where TCP cannot.
    async fn finish(
        &self,
        mut connection: Connection,
        peer: Peer,
    ) -> anyhow::Result<(Connection, Peer)> {
        if peer.grant.domain == self.domain {
            full_size::prove(&mut connection).await?;
        }
        Ok((connection, peer))
    }
}

const TLS_FAILED: &str = "TLS failed; both hosts need credentials from the same `causeway init`";

fn identify(
    connection: &Connection,
    greeting: Greeting,
    address: SocketAddr,
    cluster: &Cluster,
) -> anyhow::Result<Peer> {
    let grant = grant_of(connection.get_ref().1.peer_certificates())?;
    check_grant(grant, cluster)?;
    // Newer credentials under another name are those of a new domain, which has a deleted one's id.
    if let Some(known) = cluster.domain(grant.domain) {
        ensure!(
            grant.generation == known.generation || greeting.domain_name == known.name,
            "domain {} is still {} in the cluster file; copy the new file to home's relays",
            grant.domain.0,
            known.name
        );
    }
    check_name(&greeting.name).map_err(anyhow::Error::msg)?;
    let id = grant.host(&greeting.name);
    let address = SocketAddr::new(address.ip().to_canonical(), address.port());
    let source = connection.get_ref().0.get_ref().local_addr()?;
    let source = SocketAddr::new(source.ip().to_canonical(), 0);
    Ok(Peer { id, grant, address, source, greeting })
}

pub fn grant_of(certificates: Option<&[CertificateDer]>) -> anyhow::Result<Grant> {
    Grant::of(certificates.and_then(<[_]>::first).context("it showed no certificate")?)
}

pub fn check_grant(grant: Grant, cluster: &Cluster) -> anyhow::Result<()> {
    let Some(domain) = cluster.domain(grant.domain) else {
        bail!(
            "domain {} is not in the cluster file; copy the new file to home's relays",
            grant.domain.0
        )
    };
    ensure!(!grant.is_revoked(domain), "these credentials of domain {} were revoked", domain.name);
    ensure!(
        grant.domain == DomainId::HOME || matches!(grant.role, Role::Agent | Role::Relay),
        "only home has a {}",
        role_name(grant.role)
    );
    Ok(())
}

/// The version comes first and in a fixed form, so that any two releases can tell that they differ.
pub async fn write(
    connection: &mut Connection,
    version: u32,
    message: &impl Serialize,
) -> anyhow::Result<()> {
    connection.write_all(&[&version.to_le_bytes()[..], &codec::frame(message)].concat()).await?;
    Ok(connection.flush().await?)
}

async fn read<T: DeserializeOwned>(connection: &mut Connection) -> anyhow::Result<T> {
    let version =
        connection.read_u32_le().await.context("the connection ended before a greeting")?;
    ensure!(
        version == PROTOCOL_VERSION,
        "protocol versions {version} and {PROTOCOL_VERSION} do not mix; install the same release \
         of Causeway on every host"
    );
    let length = connection.read_u32_le().await? as usize;
    ensure!(length <= GREETING_BYTES_MAX, "a greeting of {length} bytes passes the limit");
    let mut body = vec![0; length];
    connection.read_exact(&mut body).await?;
    Ok(codec::decode(&body)?)
}

//! Keys that only two hosts know: a TLS 1.3 handshake over any stream, and then the exporter of RFC 8446, section 7.5.

use anyhow::ensure;
use causeway_cluster::{Cluster, SERVER_NAME};
use causeway_wire::HostId;
use causeway_wire::direct::Secret;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::handshake::{Tls, check_grant, grant_of};

/// RFC 5705, section 4, leaves labels with this prefix for private use.
const LABEL: &[u8] = b"EXPERIMENTAL causeway direct path";

/// Which end of the handshake this host is.
#[derive(Clone, Copy)]
pub enum Side {
    Client,
    Server,
}

impl Tls {
    /// Fails unless the other end has the credentials of `peer`'s role and domain. Both ends get the
    /// same secret only if they give the same `context`.
    pub async fn export<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        (stream, side): (S, Side),
        peer: HostId,
        cluster: &Cluster,
        context: &[u8],
    ) -> anyhow::Result<Secret> {
        let mut secret = Secret::default();
        let (into, context) = (&mut secret.0[..], Some(context));
        let connection = match side {
            Side::Client => {
                let name = ServerName::try_from(SERVER_NAME)?;
                let client = TlsConnector::from(self.client.clone()).connect(name, stream).await?;
                client.get_ref().1.export_keying_material(into, LABEL, context)?;
                TlsStream::from(client)
            }
            Side::Server => {
                let server = TlsAcceptor::from(self.server.clone()).accept(stream).await?;
                server.get_ref().1.export_keying_material(into, LABEL, context)?;
                TlsStream::from(server)
            }
        };
        let grant = grant_of(connection.get_ref().1.peer_certificates())?;
        check_grant(grant, cluster)?;
        ensure!(
            (grant.domain, grant.role) == (peer.domain(), peer.role()),
            "the host that answered for {peer:?} has other credentials"
        );
        Ok(secret)
    }
}

#[cfg(test)]
mod tests {
    use causeway_cluster::{Credentials, DomainPlan, Registrar, Relay, init};
    use causeway_wire::{DomainId, Role};

    use super::*;

    /// What an agent and a host of `role` each get, if both take the other for an agent.
    async fn exchange(role: Role, contexts: [&[u8]; 2]) -> [anyhow::Result<Secret>; 2] {
        let directory = tempfile::tempdir().unwrap();
        let relay = Relay { name: "relay".into(), address: "127.0.0.1:1".into(), public: None };
        let registrar = Registrar { name: "registrar".into(), address: "127.0.0.1:2".into() };
        let home = DomainPlan { name: "home".into(), relays: vec![relay] };
        let cluster = init(directory.path(), vec![home], vec![registrar]).unwrap();
        let load = |role| Tls::new(&Credentials::load(&cluster, cluster.home(), role).unwrap());
        let [client, server] = [Role::Agent, role].map(|role| load(role).unwrap());
        let agent = HostId::new(DomainId::HOME, Role::Agent, "node");
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::join!(
            client.export((near, Side::Client), agent, &cluster, contexts[0]),
            server.export((far, Side::Server), agent, &cluster, contexts[1]),
        )
        .into()
    }

    #[tokio::test]
    async fn two_agents_get_the_same_key_only_for_the_same_context() {
        let [own, other] = exchange(Role::Agent, [b"timeline 0", b"timeline 0"]).await;
        assert_eq!(own.unwrap(), other.unwrap());
        let [own, other] = exchange(Role::Agent, [b"timeline 0", b"timeline 1"]).await;
        assert_ne!(own.unwrap(), other.unwrap());
    }

    #[tokio::test]
    async fn a_relay_cannot_stand_in_for_an_agent() {
        let [own, _] = exchange(Role::Relay, [b"", b""]).await;
        assert!(own.unwrap_err().to_string().contains("other credentials"));
    }
}

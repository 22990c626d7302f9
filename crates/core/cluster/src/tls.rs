//! The TLS settings that go with a host's credentials.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::Credentials;
use crate::delegation::Verifier;

impl Credentials {
    /// Each side shows its certificate, and trusts only the cluster's authority.
    pub fn to_tls(&self) -> anyhow::Result<(ClientConfig, ServerConfig)> {
        let chain = Vec::from_iter([&self.certificate].into_iter().chain(&self.operator).cloned());
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(Arc::new(self.verifier()?))
            .with_single_cert(chain.clone(), self.key.clone_key())?;
        server.send_tls13_tickets = 0;
        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(self.roots()?)
            .with_client_auth_cert(chain, self.key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();
        Ok((client, server))
    }

    pub(crate) fn verifier(&self) -> anyhow::Result<Verifier> {
        let authority = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider());
        Ok(Verifier { authority: authority.build()?, provider: provider() })
    }

    fn roots(&self) -> anyhow::Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        roots.add(self.authority.clone())?;
        Ok(Arc::new(roots))
    }
}

fn provider() -> Arc<CryptoProvider> {
    #[allow(
        deprecated,
        reason = "it lacks post-quantum key exchange, as docs/reference/security.md says"
    )]
    let mut provider = rustls::crypto::ring::default_provider();
    // The fastest suite on processors with AES instructions comes first.
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    // The provider would prefer P-384, which makes a handshake several times as costly.
    provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    Arc::new(provider)
}

//! The TLS settings that go with a host's credentials.

use std::sync::Arc;

use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::Credentials;

impl Credentials {
    /// Each side shows its certificate, and trusts only the cluster's authority.
    pub fn into_tls(self) -> anyhow::Result<(ClientConfig, ServerConfig)> {
        let Credentials { key, certificate, authority } = self;
        #[allow(
            deprecated,
            reason = "it lacks post-quantum key exchange, as docs/security.md says"
        )]
        let mut provider = rustls::crypto::ring::default_provider();
        // The fastest suite on processors with AES instructions comes first.
        provider
            .cipher_suites
            .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
        // The provider would prefer P-384, which makes a handshake several times as costly.
        provider.kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = Arc::new(provider);
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        server.send_tls13_tickets = 0;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)?;
        client.resumption = rustls::client::Resumption::disabled();
        Ok((client, server))
    }
}

//! Credentials for the consoles of one detached job. The operator's key signs them, so home's nodes need not have that key.

use std::sync::Arc;

use anyhow::ensure;
use causeway_wire::{Delegation, Role};
use rcgen::{Issuer, KeyPair};
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error};
use rustls::{RootCertStore, SignatureScheme};
use serde::{Deserialize, Serialize};

use crate::{Credentials, Grant};

/// They pass from process to process, and are never on a disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Delegated {
    key: Vec<u8>,
    certificate: Vec<u8>,
    operator: Vec<u8>,
    authority: Vec<u8>,
}

impl Credentials {
    /// These must be the operator's own.
    pub fn delegate(&self, delegation: Delegation) -> anyhow::Result<Delegated> {
        let own = Grant::of(&self.certificate)?;
        ensure!(own.may_delegate(), "only the operator's credentials can start a detached job");
        let issuer = Issuer::new(own.request()?, KeyPair::try_from(&self.key)?);
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let request = Grant { delegation: Some(delegation), ..own }.request()?;
        Ok(Delegated {
            certificate: request.signed_by(&key, &issuer)?.der().to_vec(),
            key: key.serialize_der(),
            operator: self.certificate.to_vec(),
            authority: self.authority.to_vec(),
        })
    }
}

impl From<Delegated> for Credentials {
    fn from(delegated: Delegated) -> Self {
        Self {
            key: rustls::pki_types::PrivatePkcs8KeyDer::from(delegated.key).into(),
            certificate: delegated.certificate.into(),
            operator: Some(delegated.operator.into()),
            authority: delegated.authority.into(),
        }
    }
}

impl Grant {
    fn may_delegate(self) -> bool {
        self.role == Role::Operator && self.delegation.is_none()
    }
}

/// Admits a certificate of the authority's, or a delegated one together with that of the operator who signed it.
#[derive(Debug)]
pub(crate) struct Verifier {
    pub authority: Arc<dyn ClientCertVerifier>,
    pub provider: Arc<CryptoProvider>,
}

impl ClientCertVerifier for Verifier {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        signers: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let [operator] = signers else {
            return self.authority.verify_client_cert(certificate, &[], now);
        };
        self.authority.verify_client_cert(operator, &[], now)?;
        let refusal = || Error::from(CertificateError::UnknownIssuer);
        let [signer, grant] =
            [operator, certificate].map(|it| Grant::of(it).map_err(|_| refusal()));
        let (signer, grant) = (signer?, grant?);
        let is_narrower =
            grant.delegation.is_some() && Grant { delegation: None, ..grant } == signer;
        if !signer.may_delegate() || !is_narrower {
            return Err(refusal());
        }
        // The authority has signed no intermediate one, so the operator's certificate stands in as a root.
        let mut roots = RootCertStore::empty();
        roots.add(operator.clone())?;
        let signed =
            WebPkiClientVerifier::builder_with_provider(roots.into(), self.provider.clone());
        signed.build().map_err(|_| refusal())?.verify_client_cert(certificate, &[], now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.authority.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authority.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cluster, DomainPlan, Registrar, Relay, init};

    fn cluster(directory: &tempfile::TempDir) -> Cluster {
        let relay = Relay { name: "r".into(), address: "127.0.0.1:1".into(), public: None };
        let registrar = Registrar { name: "g".into(), address: "127.0.0.1:2".into() };
        let home = DomainPlan { name: "home".into(), relays: vec![relay] };
        init(directory.path(), vec![home], vec![registrar]).unwrap()
    }

    /// A certificate for `grant` under the key of `signer`, whatever that may sign.
    fn forge(signer: &Credentials, grant: Grant) -> CertificateDer<'static> {
        let own = Grant::of(&signer.certificate).unwrap().request().unwrap();
        let issuer = Issuer::new(own, KeyPair::try_from(&signer.key).unwrap());
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
        grant.request().unwrap().signed_by(&key, &issuer).unwrap().der().clone()
    }

    #[test]
    fn only_this_clusters_operator_delegates_and_only_less_than_it_has() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, theirs] = directories.each_ref().map(cluster);
        let load =
            |cluster: &Cluster, role| Credentials::load(cluster, cluster.home(), role).unwrap();
        let (operator, agent) = (load(&ours, Role::Operator), load(&ours, Role::Agent));
        let stranger = load(&theirs, Role::Operator);
        let console = Credentials::from(operator.delegate(Delegation(7)).unwrap());
        let verifier = operator.verifier().unwrap();
        let admits = |certificate: &CertificateDer, signers: &[&Credentials]| {
            let signers = Vec::from_iter(signers.iter().map(|it| it.certificate.clone()));
            verifier.verify_client_cert(certificate, &signers, UnixTime::now()).is_ok()
        };
        assert!(admits(&console.certificate, &[&operator]));
        assert!(!admits(&console.certificate, &[]));

        let grant = Grant::of(&console.certificate).unwrap();
        assert_eq!(grant.delegation, Some(Delegation(7)));
        assert!(admits(&forge(&operator, grant), &[&operator]));
        for wider in [
            Grant { delegation: None, ..grant },
            Grant { role: Role::Relay, ..grant },
            Grant { generation: grant.generation + 1, ..grant },
        ] {
            assert!(!admits(&forge(&operator, wider), &[&operator]), "{wider:?}");
        }
        for signer in [&agent, &stranger, &console] {
            let forged = forge(signer, grant);
            for shown in [&[signer][..], &[&operator], &[signer, &operator]] {
                assert!(!admits(&forged, shown));
            }
        }
        assert!(agent.delegate(Delegation(8)).is_err() && console.delegate(Delegation(8)).is_err());
    }
}

//! Certificates. One authority signs one certificate for each role in each domain, and the
//! certificate's only name says which: `relay.d2.g1.causeway`.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use causeway_wire::{Delegation, DomainId, HostId, Role};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::file::{Cluster, Domain};
use crate::replace::replace_file;

/// The name that every certificate also has. TLS checks this one; we check the grant afterwards.
pub const SERVER_NAME: &str = "causeway";
pub(crate) const AUTHORITY_FILE: &str = "authority.key";
const READER_FILE: &str = "reader.pem";
const ROLES: [Role; 4] = [Role::Agent, Role::Relay, Role::Registrar, Role::Operator];

/// What a certificate entitles its holder to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub domain: DomainId,
    pub role: Role,
    pub generation: u32,
    /// Narrows the operator's role to one job, or to reading.
    pub delegation: Option<Delegation>,
}

impl Grant {
    fn name(self) -> String {
        let job = self.delegation.map(|it| format!("-{}", it.0)).unwrap_or_default();
        let role = role_name(self.role);
        format!("{role}{job}.d{}.g{}.{SERVER_NAME}", self.domain.0, self.generation)
    }

    pub(crate) fn request(self) -> anyhow::Result<CertificateParams> {
        let mut request = CertificateParams::new([self.name(), SERVER_NAME.to_owned()])?;
        request.distinguished_name.push(DnType::CommonName, self.name());
        Ok(request)
    }

    pub fn is_revoked(self, domain: &Domain) -> bool {
        let is_reader = self.delegation == Some(Delegation::READER);
        self.generation < if is_reader { domain.revocable_generation() } else { domain.generation }
    }

    /// The address of the holder that calls itself `name`.
    pub fn host(self, name: &str) -> HostId {
        match self.delegation {
            Some(delegation) => HostId::delegate(delegation, name),
            None => HostId::new(self.domain, self.role, name),
        }
    }

    fn parse(name: &str) -> Option<Grant> {
        let [role, domain, generation, SERVER_NAME] = name.split('.').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let (role, delegation) = match role.split_once('-') {
            Some((role, job)) => {
                (role, Some(job.parse().ok().filter(|&it| it < Delegation::COUNT)?))
            }
            None => (role, None),
        };
        Some(Grant {
            delegation: delegation.map(Delegation),
            role: ROLES.into_iter().find(|each| role_name(*each) == role)?,
            domain: DomainId(domain.strip_prefix('d')?.parse().ok()?),
            generation: generation.strip_prefix('g')?.parse().ok()?,
        })
    }

    pub fn of(certificate: &CertificateDer) -> anyhow::Result<Grant> {
        let certificate = webpki::EndEntityCert::try_from(certificate)?;
        certificate.valid_dns_names().find_map(Grant::parse).context("the certificate has no role")
    }
}

pub fn role_name(role: Role) -> &'static str {
    match role {
        Role::Agent => "agent",
        Role::Relay => "relay",
        Role::Registrar => "registrar",
        Role::Operator => "operator",
    }
}

fn path(cluster: &Cluster, domain: &Domain, role: Role) -> PathBuf {
    cluster.credentials_directory().join(&domain.name).join(format!("{}.pem", role_name(role)))
}

fn readers_path(cluster: &Cluster) -> PathBuf {
    path(cluster, cluster.home(), Role::Operator).with_file_name(READER_FILE)
}

/// One role's file: its key, its certificate and the authority's certificate.
pub struct Credentials {
    pub key: PrivateKeyDer<'static>,
    pub certificate: CertificateDer<'static>,
    /// The certificate of whoever has delegated these.
    pub operator: Option<CertificateDer<'static>>,
    pub authority: CertificateDer<'static>,
}

impl Credentials {
    pub fn load(cluster: &Cluster, domain: &Domain, role: Role) -> anyhow::Result<Credentials> {
        Self::read(&path(cluster, domain, role), cluster, domain, role)
    }

    /// The operator's, or the reader's for a user who has only those.
    pub fn for_command(cluster: &Cluster) -> anyhow::Result<Credentials> {
        let (operators, readers) =
            (path(cluster, cluster.home(), Role::Operator), readers_path(cluster));
        let only_reads = fs::File::open(&operators).is_err() && readers.exists();
        Self::read(
            if only_reads { &readers } else { &operators },
            cluster,
            cluster.home(),
            Role::Operator,
        )
    }

    fn read(
        path: &Path,
        cluster: &Cluster,
        domain: &Domain,
        role: Role,
    ) -> anyhow::Result<Credentials> {
        let load = || {
            let text = read_private(path)?;
            // The parser's errors may quote the file, which holds a key, so they are left out.
            let key = PrivateKeyDer::from_pem_slice(text.as_bytes()).ok();
            let mut certificates = CertificateDer::pem_slice_iter(text.as_bytes()).flatten();
            let ((key, certificate), authority) = key
                .zip(certificates.next())
                .zip(certificates.next())
                .context("the file is damaged; copy it again from where `causeway init` ran")?;
            let grant = Grant::of(&certificate)?;
            ensure!(
                (grant.domain, grant.role) == (domain.id, role),
                "they are for the role {} in domain {}",
                role_name(grant.role),
                cluster.domain_name(grant.domain)
            );
            ensure!(
                !grant.is_revoked(domain),
                "they were revoked; copy the new ones from where `causeway revoke` ran"
            );
            Ok(Credentials { key, certificate, operator: None, authority })
        };
        load().with_context(|| format!("cannot use the credentials in {}", path.display()))
    }
}

impl Cluster {
    /// The credentials that lie beside this cluster file, and whether each can be used.
    pub fn check_credentials(&self) -> Vec<(&Domain, Role, anyhow::Result<()>)> {
        let all = self.domains.iter().flat_map(|domain| ROLES.map(|role| (domain, role)));
        let present = all.filter(|(domain, role)| path(self, domain, *role).exists());
        let check = |domain, role| Credentials::load(self, domain, role)?.to_tls().map(drop);
        present.map(|(domain, role)| (domain, role, check(domain, role))).collect()
    }
}

/// The key that signs a cluster's certificates. No daemon needs it.
pub struct Authority {
    key: KeyPair,
}

impl Authority {
    pub fn create(cluster: &Cluster) -> anyhow::Result<Authority> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        write_private(&cluster.credentials_directory().join(AUTHORITY_FILE), &key.serialize_pem())?;
        Ok(Authority { key })
    }

    pub fn exists(cluster: &Cluster) -> bool {
        cluster.credentials_directory().join(AUTHORITY_FILE).exists()
    }

    pub fn load(cluster: &Cluster) -> anyhow::Result<Authority> {
        let path = cluster.credentials_directory().join(AUTHORITY_FILE);
        let load = || {
            let key = KeyPair::from_pem(&read_private(&path)?).ok();
            key.map(|key| Authority { key }).context("the file is damaged")
        };
        load().with_context(|| {
            format!("cannot use {}; run this where `causeway init` ran", path.display())
        })
    }

    /// Writes the credentials of each role that `domain` has. They do not expire, so that neither
    /// a long job nor a wrong clock can cut a host off; revocation ends them.
    pub fn issue(&self, cluster: &Cluster, domain: &Domain) -> anyhow::Result<()> {
        let roles = if domain.id == DomainId::HOME { &ROLES[..] } else { &ROLES[..2] };
        roles.iter().try_for_each(|&role| {
            let grant =
                Grant { domain: domain.id, role, generation: domain.generation, delegation: None };
            self.sign(grant, &path(cluster, domain, role))
        })
    }

    /// Writes credentials that can only read, and gives their path.
    pub fn issue_reader(&self, cluster: &Cluster) -> anyhow::Result<PathBuf> {
        let (generation, path) = (cluster.home().revocable_generation(), readers_path(cluster));
        let delegation = Some(Delegation::READER);
        let grant = Grant { domain: DomainId::HOME, role: Role::Operator, generation, delegation };
        self.sign(grant, &path).map(|()| path)
    }

    fn sign(&self, grant: Grant, path: &Path) -> anyhow::Result<()> {
        let mut own = CertificateParams::default();
        own.distinguished_name.push(DnType::CommonName, "Causeway cluster authority");
        own.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let authority = own.self_signed(&self.key)?.pem();
        let issuer = Issuer::new(own, &self.key);
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let certificate = grant.request()?.signed_by(&key, &issuer)?.pem();
        write_private(path, &[key.serialize_pem(), certificate, authority].concat())
    }
}

fn read_private(path: &Path) -> anyhow::Result<String> {
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "other users may read it (mode {mode:o}); run `chmod 600` on it");
    Ok(fs::read_to_string(path)?)
}

fn write_private(path: &Path, text: &str) -> anyhow::Result<()> {
    let directory = path.parent().context("credentials have a directory")?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    replace_file(path, text, 0o600)
}

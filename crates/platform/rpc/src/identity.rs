//! Who is at the other end of a connection, and the credentials that prove it.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, fs};

use anyhow::Context;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::client_verifier::ClientVerifier;
use crate::revocation::Issued;

crate::name! {
    /// A group of users who may see and disturb each other's runs, and nobody else's.
    Team
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    /// Sets the fleet up and looks after it.
    Operator,
    /// A member of the coordination store.
    Store,
    Agent,
    /// A user, or any role of one of the team's runs.
    Team(Team),
}

const DOMAIN: &str = ".faultline";

impl Identity {
    /// The certificate's common name.
    pub fn user(&self) -> String {
        match self {
            Self::Operator => "operator".into(),
            Self::Store => "store".into(),
            Self::Agent => "agent".into(),
            Self::Team(team) => format!("team-{team}"),
        }
    }

    /// The name in the certificate that TLS itself checks. It names no host and is never resolved.
    pub fn domain(&self) -> String {
        self.user() + DOMAIN
    }

    pub fn into_team(self) -> anyhow::Result<Team> {
        match self {
            Self::Team(team) => Ok(team),
            other => anyhow::bail!("this command needs a team's credentials, but was given those of {other}"),
        }
    }

    /// The holder of a `certificate`, which is not verified.
    pub fn of_pem(certificate: &str) -> anyhow::Result<Self> {
        let certificate =
            CertificateDer::from_pem_slice(certificate.as_bytes()).context("the certificate is not PEM")?;
        Identity::of(&certificate).context("the certificate was not issued by `faultline fleet certs`")
    }

    pub(crate) fn of(certificate: &CertificateDer) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let user = certificate.valid_dns_names().next()?.strip_suffix(DOMAIN)?;
        match user {
            "operator" => Some(Self::Operator),
            "store" => Some(Self::Store),
            "agent" => Some(Self::Agent),
            _ => user.strip_prefix("team-")?.parse().ok().map(Self::Team),
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.user())
    }
}

/// A certificate, its private key, and the one authority whose certificates it trusts, all as PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    pub const AUTHORITY_FILE: &str = "ca.pem";
    pub const CERTIFICATE_FILE: &str = "cert.pem";
    pub const KEY_FILE: &str = "key.pem";

    pub fn load(folder: &Path) -> anyhow::Result<Self> {
        let read = |file| {
            let path = folder.join(file);
            fs::read_to_string(&path).with_context(|| {
                format!("can't read {}; `faultline fleet certs` issues credentials", path.display())
            })
        };
        let credentials = Self {
            authority: read(Self::AUTHORITY_FILE)?,
            certificate: read(Self::CERTIFICATE_FILE)?,
            key: read(Self::KEY_FILE)?,
        };
        credentials.check().with_context(|| {
            format!(
                "the credentials in {} are invalid; `faultline fleet certs` issues new ones",
                folder.display()
            )
        })?;
        Ok(credentials)
    }

    /// Validates the credentials locally, because a peer would close the connection without saying why.
    fn check(&self) -> anyhow::Result<()> {
        self.verifier()?.verify_client_cert(&self.leaf()?, &[], UnixTime::now())?;
        self.client_config().map(drop)
    }

    /// Fails unless the authority has signed the certificate, which may have expired.
    pub(crate) fn check_signature(&self) -> anyhow::Result<()> {
        let last_moment = UnixTime::since_unix_epoch(self.expiry()?.duration_since(SystemTime::UNIX_EPOCH)?);
        Ok(self.verifier()?.verify_client_cert(&self.leaf()?, &[], last_moment).map(drop)?)
    }

    pub(crate) fn issued(&self) -> anyhow::Result<Issued> {
        Issued::of(&self.leaf()?)
    }

    /// When the certificate expires. Open connections outlive it, but no new one can be made.
    pub fn expiry(&self) -> anyhow::Result<SystemTime> {
        self.expiry_of(&self.leaf()?)
    }

    /// The same of the peer's certificate.
    pub fn expiry_of_peer(&self, stream: &crate::Stream) -> anyhow::Result<SystemTime> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        self.expiry_of(chain.first().context("the peer has no certificate")?)
    }

    fn expiry_of(&self, certificate: &CertificateDer) -> anyhow::Result<SystemTime> {
        let end_of_time = UnixTime::since_unix_epoch(Duration::from_secs(u64::MAX));
        match self.verifier()?.verify_client_cert(certificate, &[], end_of_time) {
            Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext {
                not_after, ..
            })) => Ok(SystemTime::UNIX_EPOCH + Duration::from_secs(not_after.as_secs())),
            other => anyhow::bail!("can't tell when the certificate expires: {:?}", other.map(drop)),
        }
    }

    pub fn save(&self, folder: &Path) -> anyhow::Result<()> {
        write_private(&folder.join(Self::AUTHORITY_FILE), &self.authority)?;
        write_private(&folder.join(Self::CERTIFICATE_FILE), &self.certificate)?;
        write_private(&folder.join(Self::KEY_FILE), &self.key)
    }

    pub fn identity(&self) -> anyhow::Result<Identity> {
        Identity::of_pem(&self.certificate)
    }

    pub fn team(&self) -> anyhow::Result<Team> {
        self.identity()?.into_team()
    }

    pub(crate) fn client_config(&self) -> anyhow::Result<ClientConfig> {
        Ok(ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(self.roots()?)
            .with_client_auth_cert(vec![self.leaf()?], self.private_key()?)?)
    }

    pub(crate) fn server_config(&self) -> anyhow::Result<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(self.verifier()?)
            .with_single_cert(vec![self.leaf()?], self.private_key()?)?;
        // A resumed session would not notice that the peer's certificate has expired since.
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    fn verifier(&self) -> anyhow::Result<Arc<dyn ClientCertVerifier>> {
        let algorithms = provider().signature_verification_algorithms;
        Ok(Arc::new(ClientVerifier { roots: self.roots()?, algorithms }))
    }

    fn leaf(&self) -> anyhow::Result<CertificateDer<'static>> {
        CertificateDer::from_pem_slice(self.certificate.as_bytes()).context("the certificate is not PEM")
    }

    fn private_key(&self) -> anyhow::Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(self.key.as_bytes()).context("the private key is not PEM")
    }

    fn roots(&self) -> anyhow::Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        let authority = CertificateDer::from_pem_slice(self.authority.as_bytes());
        roots.add(authority.context("the authority's certificate is not PEM")?)?;
        Ok(Arc::new(roots))
    }
}

/// Keeps the key out of logs.
impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("identity", &self.identity().ok()).finish_non_exhaustive()
    }
}

/// Installs a process-wide crypto provider, for libraries that make their own TLS connections.
pub fn install_default_crypto() {
    // An error means that there is one already.
    Arc::unwrap_or_clone(provider()).install_default().ok();
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, but builds with only a C compiler")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Replaces the file by a new one of mode 0600, so that a key is never written through a link.
pub(crate) fn write_private(path: &Path, text: &str) -> anyhow::Result<()> {
    let write = || {
        let folder = path.parent().unwrap_or(path);
        fs::create_dir_all(folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        fs::File::open(Path::new(".").join(folder))?.sync_all()
    };
    write().with_context(|| format!("can't write {}", path.display()))
}

//! The one authority that signs every certificate of a fleet.
//!
//! A run on one machine makes a temporary authority, so that there is no second, unauthenticated protocol to
//! maintain.

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SanType,
};

use crate::identity::write_private;
use crate::revocation::{Generation, Issued};
use crate::{Credentials, Identity, Revocations};

const DAY: Duration = Duration::from_secs(24 * 3600);

pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
    revocations: Revocations,
}

impl Authority {
    pub fn generate() -> anyhow::Result<Self> {
        let key = new_key()?;
        let certificate = parameters().self_signed(&key)?.pem();
        Ok(Self { certificate, issuer: Issuer::new(parameters(), key), revocations: Revocations::default() })
    }

    pub fn load(folder: &Path) -> anyhow::Result<Self> {
        let read = |file| {
            let path = folder.join(file);
            fs::read_to_string(&path).with_context(|| format!("can't read {}", path.display()))
        };
        let key = KeyPair::from_pem(&read(Credentials::KEY_FILE)?)?;
        let (issuer, revocations) = (Issuer::new(parameters(), key), Revocations::default());
        if folder.join(Revocations::FILE).exists() {
            revocations.add(&read(Revocations::FILE)?)?;
        }
        Ok(Self { certificate: read(Credentials::AUTHORITY_FILE)?, issuer, revocations })
    }

    pub fn save(&self, folder: &Path) -> anyhow::Result<()> {
        write_private(&folder.join(Credentials::KEY_FILE), &self.issuer.key().serialize_pem())?;
        write_private(&folder.join(Revocations::FILE), &self.revocations.to_string())?;
        write_private(&folder.join(Credentials::AUTHORITY_FILE), &self.certificate)
    }

    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// Revokes every certificate that the holder of this one has had so far.
    pub fn revoke(&self, certificate: &str) -> anyhow::Result<()> {
        let Issued { holder, generation, .. } = self.recognize(certificate)?;
        let latest = generation.max(self.revocations.generation_of(&holder));
        // The time makes up for the generations that a folder has forgotten, if it was restored from a backup.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        self.revocations.end_before(holder.user(), Generation(now.max(latest.0.saturating_add(1))));
        Ok(())
    }

    fn recognize(&self, certificate: &str) -> anyhow::Result<Issued> {
        let (authority, certificate) = (self.certificate.clone(), certificate.to_owned());
        let keyless = Credentials { authority, certificate, key: String::new() };
        let issued = keyless.issued()?;
        keyless.check_signature().ok().context("another authority issued that certificate").map(|()| issued)
    }

    /// Credentials that are good for a year.
    pub fn issue(&self, identity: &Identity) -> anyhow::Result<Credentials> {
        self.issue_until(identity, SystemTime::now() + 365 * DAY, &[])
    }

    /// Only etcd's members need `hosts`: they verify each other by address, whereas Faultline verifies
    /// identities.
    pub fn issue_until(
        &self,
        identity: &Identity,
        expiry: SystemTime,
        hosts: &[IpAddr],
    ) -> anyhow::Result<Credentials> {
        self.certify(new_key()?, identity, expiry, hosts)
    }

    /// As [`issue_until`](Self::issue_until), and with the key of the holder's `present` credentials unless those are revoked.
    pub fn renew(
        &self,
        present: Option<&Credentials>,
        identity: &Identity,
        expiry: SystemTime,
        hosts: &[IpAddr],
    ) -> anyhow::Result<Credentials> {
        let is_in_force = |it: &&Credentials| {
            self.recognize(&it.certificate)
                .is_ok_and(|it| it.holder == *identity && !self.revocations.has(&it))
        };
        let key =
            present.filter(is_in_force).map_or_else(new_key, |present| KeyPair::from_pem(&present.key))?;
        self.certify(key, identity, expiry, hosts)
    }

    fn certify(
        &self,
        key: KeyPair,
        identity: &Identity,
        expiry: SystemTime,
        hosts: &[IpAddr],
    ) -> anyhow::Result<Credentials> {
        let generation = Some(self.revocations.generation_of(identity)).filter(|it| it.0 > 0);
        let names = [identity.domain()].into_iter().chain(generation.map(Generation::domain));
        let mut params = CertificateParams::new(Vec::from_iter(names))?;
        params.subject_alt_names.extend(hosts.iter().copied().map(SanType::IpAddress));
        params.distinguished_name.push(DnType::CommonName, identity.user());
        params.not_before = (expiry.min(SystemTime::now()) - DAY).into();
        params.not_after = expiry.into();
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // etcd refuses a client that lacks this usage, and Faultline's own listeners don't ask for it.
        if matches!(identity, Identity::Agent | Identity::Store) {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        }
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: params.signed_by(&key, &self.issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

fn parameters() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Faultline authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// The library's default is P-384, whose handshakes cost several times as much.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

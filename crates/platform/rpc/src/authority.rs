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
use crate::{Credentials, Identity};

const DAY: Duration = Duration::from_secs(24 * 3600);

pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> anyhow::Result<Self> {
        let key = new_key()?;
        let certificate = parameters().self_signed(&key)?.pem();
        Ok(Self { certificate, issuer: Issuer::new(parameters(), key) })
    }

    pub fn load(folder: &Path) -> anyhow::Result<Self> {
        let read = |file| {
            let path = folder.join(file);
            fs::read_to_string(&path).with_context(|| format!("can't read {}", path.display()))
        };
        let key = KeyPair::from_pem(&read(Credentials::KEY_FILE)?)?;
        Ok(Self { certificate: read(Credentials::AUTHORITY_FILE)?, issuer: Issuer::new(parameters(), key) })
    }

    pub fn save(&self, folder: &Path) -> anyhow::Result<()> {
        write_private(&folder.join(Credentials::KEY_FILE), &self.issuer.key().serialize_pem())?;
        write_private(&folder.join(Credentials::AUTHORITY_FILE), &self.certificate)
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
        let mut params = CertificateParams::new([identity.domain()])?;
        params.subject_alt_names.extend(hosts.iter().copied().map(SanType::IpAddress));
        params.distinguished_name.push(DnType::CommonName, identity.user());
        params.not_before = (expiry.min(SystemTime::now()) - DAY).into();
        params.not_after = expiry.into();
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // etcd refuses a client that lacks this usage, and Faultline's own listeners don't ask for it.
        if matches!(identity, Identity::Agent | Identity::Store) {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        }
        let key = new_key()?;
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

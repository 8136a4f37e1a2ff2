//! The keys that a listener no longer accepts, although their certificates have not expired.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

/// A certificate's public key. The certificate's own bytes would not do, since a signature can be spelled in two ways.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct PublicKey(Vec<u8>);

/// Clones share one list.
#[derive(Clone, Default)]
pub struct Revocations(Arc<Mutex<HashSet<PublicKey>>>);

impl PublicKey {
    pub fn of(certificate: &CertificateDer) -> anyhow::Result<PublicKey> {
        let certificate =
            webpki::EndEntityCert::try_from(certificate).ok().context("a certificate is damaged")?;
        Ok(PublicKey(certificate.subject_public_key_info().to_vec()))
    }
}

impl Revocations {
    /// The file, in an agent's folder of credentials, that lists the revoked certificates as PEM.
    pub const FILE: &str = "revoked.pem";

    /// Adds the keys of these certificates. None is ever removed, so a file that is read while it is copied revives nothing.
    pub fn add(&self, pem: &str) -> anyhow::Result<()> {
        for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
            self.0.lock().insert(PublicKey::of(&certificate.context("a certificate is not PEM")?)?);
        }
        Ok(())
    }

    pub(crate) fn has(&self, key: &PublicKey) -> bool {
        self.0.lock().contains(key)
    }
}

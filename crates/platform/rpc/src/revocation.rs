//! The certificates that a listener no longer accepts, although they have not expired.
//!
//! Nobody has a list of all that an authority has issued. So each certificate names its holder's [`Generation`], and a
//! revocation ends every generation before the next one.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::sync::Arc;

use anyhow::Context;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::sync::watch;

use crate::Identity;

const LINE_START: &str = "revoked ";
const LINE_MIDDLE: &str = " before generation ";
const NAME_START: &str = "generation-";
const NAME_END: &str = ".faultline";

/// Rises each time that a holder's certificates are revoked. A certificate that names none is of the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Generation(pub u64);

/// What a revocation can name of one certificate.
#[derive(Clone)]
pub(crate) struct Issued {
    pub holder: Identity,
    pub generation: Generation,
    /// The certificate's own bytes would not do, since a signature can be spelled in two ways.
    public_key: Vec<u8>,
}

/// Clones share one list. It displays as the lines that [`add`](Self::add) reads, without the single keys.
#[derive(Clone, Default)]
pub struct Revocations(Arc<watch::Sender<List>>);

#[derive(Default)]
struct List {
    keys: HashSet<Vec<u8>>,
    /// The earliest generation that is still accepted, by the holder's name.
    generations: BTreeMap<String, Generation>,
}

impl Generation {
    /// The name by which a certificate states it.
    pub fn domain(self) -> String {
        format!("{NAME_START}{}{NAME_END}", self.0)
    }

    fn in_domain(name: &str) -> Option<Generation> {
        name.strip_prefix(NAME_START)?.strip_suffix(NAME_END)?.parse().ok().map(Generation)
    }
}

impl Issued {
    pub fn of(certificate: &CertificateDer) -> anyhow::Result<Issued> {
        let parsed = webpki::EndEntityCert::try_from(certificate).ok().context("a certificate is damaged")?;
        Ok(Issued {
            holder: Identity::of(certificate).context("a certificate has no identity")?,
            generation: parsed.valid_dns_names().find_map(Generation::in_domain).unwrap_or_default(),
            public_key: parsed.subject_public_key_info().to_vec(),
        })
    }
}

impl Revocations {
    /// The file that lists them, in an agent's folder of credentials and in the authority's.
    pub const FILE: &str = "revoked.pem";

    /// Adds the generations that `text` ends, and the key of each certificate that it has as PEM. Nothing is ever removed,
    /// so a file that is read while it is copied revives nothing.
    pub fn add(&self, text: &str) -> anyhow::Result<()> {
        for line in text.lines().filter_map(|line| line.strip_prefix(LINE_START)) {
            let parse = || {
                let (holder, generation) = line.split_once(LINE_MIDDLE)?;
                Some((holder.to_owned(), Generation(generation.trim().parse().ok()?)))
            };
            let (holder, generation) =
                parse().with_context(|| format!("the line about {line:?} is damaged"))?;
            self.end_before(holder, generation);
        }
        for certificate in CertificateDer::pem_slice_iter(text.as_bytes()) {
            let issued = Issued::of(&certificate.context("a certificate is not PEM")?)?;
            self.0.send_if_modified(|list| list.keys.insert(issued.public_key));
        }
        Ok(())
    }

    pub(crate) fn end_before(&self, holder: String, generation: Generation) {
        self.0.send_if_modified(|list| {
            let earliest = list.generations.entry(holder).or_default();
            std::mem::replace(earliest, generation.max(*earliest)) < generation
        });
    }

    pub(crate) fn generation_of(&self, holder: &Identity) -> Generation {
        self.0.borrow().generation_of(holder)
    }

    pub(crate) fn has(&self, issued: &Issued) -> bool {
        self.0.borrow().has(issued)
    }

    pub(crate) async fn wait_for(&self, issued: &Issued) {
        self.0.subscribe().wait_for(|list| list.has(issued)).await.map(drop).expect("this is the sender");
    }
}

impl List {
    fn generation_of(&self, holder: &Identity) -> Generation {
        self.generations.get(&holder.user()).copied().unwrap_or_default()
    }

    fn has(&self, issued: &Issued) -> bool {
        issued.generation < self.generation_of(&issued.holder) || self.keys.contains(&issued.public_key)
    }
}

impl fmt::Display for Revocations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = self.0.borrow();
        let mut lines = list.generations.iter();
        lines.try_for_each(|(holder, it)| writeln!(f, "{LINE_START}{holder}{LINE_MIDDLE}{}", it.0))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_text_revives_a_generation(text in "((revoked )?(operator|.{0,3})( before generation )?[0-9 ]{0,22}.?\n){0,4}") {
            let revocations = Revocations::default();
            revocations.add("revoked operator before generation 50\n").unwrap();
            revocations.add(&text).ok();
            prop_assert!(revocations.generation_of(&Identity::Operator) >= Generation(50));
        }
    }
}

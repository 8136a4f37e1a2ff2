//! Damages a value on its way to the adapter, which must neither take that for an ordinary error nor get the value again.
//!
//! The value is first sought as it is, in hexadecimal and in base64. Failing that, any long run of printable bytes is taken
//! for it. An encrypted or compressed reply has neither, and then the rule is left out.

use crate::Failure;
use crate::conformance::checks::{Check, check_of};
use crate::conformance::missing_answers::MissingAnswers;

/// No value is shorter.
const SOUGHT_BYTES: usize = 16;
/// A longer run may arrive in several reads.
const MAX_RUN: usize = 1024;
const DAMAGED: u8 = 0xff;

/// How a value is found in a reply.
#[derive(Clone, Copy)]
pub enum Search {
    ByContent,
    /// The run may be some other field, which a client can rightly ignore.
    ByLength,
}

impl Search {
    pub const IN_TURN: [Search; 2] = [Search::ByContent, Search::ByLength];

    /// Damages `value` in a `reply`, if it is there. Each copy of it is damaged, since the client may use any.
    pub fn damage(self, value: &[u8], reply: &mut [u8]) -> bool {
        match self {
            Search::ByContent => {
                encodings(value).iter().filter(|encoded| damage_each(encoded, reply)).count() > 0
            }
            Search::ByLength => {
                let is_in_a_value = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_+/".contains(byte);
                let longest = reply.split_mut(|byte| !is_in_a_value(byte)).max_by_key(|run| run.len());
                let run = longest.filter(|run| run.len() >= value.len().min(MAX_RUN));
                run.map(|run| run[run.len() / 2] = DAMAGED).is_some()
            }
        }
    }

    /// Judges the answer to a damaged reply, which if `ok` says whether it shows no damage. A program that exits or hangs
    /// hides nothing, since its run can't pass.
    pub fn check(self, is_intact: Result<bool, Failure>, missing_answers: &MissingAnswers) -> Option<Check> {
        let what = match (is_intact, self) {
            (Ok(true), Search::ByLength) => return None,
            (Ok(true), Search::ByContent) => {
                Some("answered with the undamaged value, as a client does that asks again".to_owned())
            }
            (Err(Failure::Certain(why) | Failure::Unknown(why)), _) if missing_answers.take().is_none() => {
                Some(format!("reported an ordinary error ({why:?})"))
            }
            _ => None,
        };
        let mistake = what.map(|what| {
            format!(
                "One byte of a value was damaged, and the adapter {what}. Pass the bytes on or answer unreadable, or a \
                 store that corrupts its data will pass."
            )
        });
        Some(check_of("a damaged reply is not hidden", Ok(mistake)))
    }
}

/// What a reply may hold of the beginning of a `value`. In base64 that depends on how many bytes come before it.
fn encodings(value: &[u8]) -> Vec<Vec<u8>> {
    const ALPHABET: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    let sought = &value[..value.len().min(SOUGHT_BYTES)];
    let hex: String = sought.iter().map(|byte| format!("{byte:02x}")).collect();
    let base64 = |skipped: usize| {
        let (triples, _) = sought.get(skipped..).unwrap_or_default().as_chunks();
        let bits = triples.iter().map(|&[a, b, c]| u32::from_be_bytes([0, a, b, c]) as usize);
        bits.flat_map(|bits| [18, 12, 6, 0].map(|shift| ALPHABET[bits >> shift & 63])).collect()
    };
    vec![sought.to_vec(), hex.to_uppercase().into(), hex.into(), base64(0), base64(1), base64(2)]
}

/// Replaces one byte in each printable run that holds `encoded`.
fn damage_each(encoded: &[u8], reply: &mut [u8]) -> bool {
    let damage = |run: &mut [u8]| {
        let at = run.windows(encoded.len()).position(|bytes| bytes == encoded)?;
        run[at + encoded.len() / 2] = DAMAGED;
        Some(())
    };
    let runs = reply.split_mut(|byte| !byte.is_ascii_graphic() || *byte == b'"');
    !encoded.is_empty() && runs.filter_map(damage).count() > 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_copy_of_a_value_is_found_in_any_encoding_and_no_other_field_is() {
        const VALUE: &[u8] = b"0000000000001abc";
        let damaged_bytes = |reply: &str| {
            let mut reply = reply.as_bytes().to_vec();
            let was_found = Search::ByContent.damage(VALUE, &mut reply);
            (was_found, reply.iter().filter(|byte| **byte == DAMAGED).count())
        };
        for encoded in [
            "0000000000001abc",
            "30303030303030303030303031616263",
            "MDAwMDAwMDAwMDAwMWFiYw==",
            "eDAwMDAwMDAwMDAwMDFhYmM=",
            "eHgwMDAwMDAwMDAwMDAxYWJj",
        ] {
            assert_eq!(damaged_bytes(&format!("[\"{encoded}\",\"{encoded}\"]")), (true, 2), "{encoded}");
        }
        assert_eq!(damaged_bytes("{\"cluster_id\":\"14841639068965178418\"}"), (false, 0));
    }
}

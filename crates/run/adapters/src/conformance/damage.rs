//! Damages a value on its way to the adapter, which must not take that for an ordinary error.
//!
//! A value is found as a long run of printable bytes, which it also is in hexadecimal or base64. An encrypted or compressed
//! reply has none, and then the rule is left out.

use crate::Failure;
use crate::conformance::checks::{Check, check_of};
use crate::conformance::missing_answers::MissingAnswers;

/// Replaces the middle byte of the longest printable run in a `reply`, if that can hold a value of this `size`.
pub fn damage_a_value(reply: &mut [u8], size: usize) -> bool {
    let is_in_a_value = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_+/".contains(byte);
    let longest = reply.split_mut(|byte| !is_in_a_value(byte)).max_by_key(|run| run.len());
    longest.filter(|run| run.len() >= size).map(|run| run[run.len() / 2] = 0xff).is_some()
}

/// Judges the `answer` to a damaged reply. A program that exits or hangs hides nothing, since its run can't pass.
pub fn check<T>(answer: Result<T, Failure>, missing_answers: &MissingAnswers) -> Check {
    let mistake = match answer {
        Err(Failure::Certain(why) | Failure::Unknown(why)) if missing_answers.take().is_none() => {
            Some(format!(
                "One byte of a value was damaged, and the adapter reported an ordinary error ({why:?}). Pass the bytes \
             on or answer unreadable, or a store that corrupts its data will pass."
            ))
        }
        _ => None,
    };
    check_of("a damaged reply is not hidden", Ok(mistake))
}

//! Stores whose violations have witnesses that are hard to carry.

use verdict::Verdict;

use crate::plans::Case;

#[test]
fn as_root_a_witness_with_a_mebibyte_of_zeroes_ends_no_role() {
    let outcome = Case { seconds: 5, ..Case::toy("zeroes") }.setup().finish();
    outcome.assert_verdict(Verdict::Violation);
    assert!(outcome.verify());
    assert!(!outcome.has_event("exit") && !outcome.has_event("malformed"), "{:#?}", outcome.result.events);
}

# P-304 The plan's schema refused a size that is a plain number

Status: fixed.

- **How it showed.** An editor marked `value_size = 64` as wrong, although plans accept it. So it did for every other size.
- **Fix.** A size is a string or an integer in the schema too.
- **Test.** `the_schema_takes_a_size_with_a_unit_or_as_a_number`.

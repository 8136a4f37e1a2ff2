# X-410 `conform` approved a client that read again after a damaged reply

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** The client conformed, and a store with over 40 corrupt replies then passed.
- **Cause.** Any `ok` kept the rule. The relay damaged the longest printable run, which may be a field that a client rightly ignores, so an intact answer proved nothing.
- **Fix.** The relay first seeks the value itself, as it is, in hexadecimal and in base64. If it damaged that, an answer with the intact value breaks the rule. For any other encoding it falls back to the longest run, and an intact answer then leaves the rule out.
- **Tests.** `a_damaged_reply_that_is_asked_for_again`, and `each_copy_of_a_value_is_found_in_any_encoding_and_no_other_field_is`.
- **Cost and limits.** A run with such a client still passes, since only `conform` can see it. A client that gets a value in two replies of one call, and ignores the first, is reported too.

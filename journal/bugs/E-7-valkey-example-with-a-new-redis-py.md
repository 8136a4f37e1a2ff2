# E-7 The Valkey example followed no redirection with a current redis-py

Status: fixed.

A review of what we assume of other systems found it. With redis-py 8.2.1 a healthy cluster got `store-failure`. The client looked for `MOVED` in an error's text, and that version puts it in the error's class.

The client now looks at both.

Test: `test_valkey_follows_a_redirection_whose_code_is_in_its_text_or_in_its_class`.

Cost: none.

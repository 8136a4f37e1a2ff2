# Y-208 `none`, flags and misspelt names became wrong arguments

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** `none` gave the argument `None`, `each` wrote `True`, and a misspelt field in `map | join` gave empty text.
- **Cause.** Plain text, `each` and Jinja's `join` each turned values into text in their own way.
- **Fix.** All three share one function: a flag is `true` or `false`, `none` is nothing, and a missing value is an error.
- **Tests.** `none_a_flag_and_a_misspelt_name_mean_the_same_in_every_template`.
- **Cost and limits.** Jinja's `~` and `string` still write `True`.

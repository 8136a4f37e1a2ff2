# G-141 `prepare` was told of 100 keys, and the load used thousands

Status: fixed.

- **Found by** an independent test of the clients.
- **How it showed.** A client created its rows in `prepare`, and its writes only updated them. It conformed, and a healthy Redis got a violation.
- **Cause.** `keys` left out the drivers' extra registers, and the shift past a saved disk's keys.
- **Fix.** `keys` covers every register. To bound them, a driver's replacements alternate between two ranges. Lists and groups have no bound, so `conform` uses one that `prepare` has not heard of.
- **Tests.** `the_adapter_is_told_of_every_register_that_the_load_uses`, which failed before the fix, and `a_client_that_has_only_the_keys_that_prepare_named`.
- **Cost.** Such a client creates 4,096 to 65,536 more rows for each driver. A driver's second replacement overwrites the first driver's extra registers, some before they are read again.

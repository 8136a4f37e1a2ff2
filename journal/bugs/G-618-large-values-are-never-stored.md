# G-618 A run passes although the store refused every large value

Status: fixed.

An independent test of the models found it. A plan had `value_size = "16 B..256 KiB"`, and the store refused every value over 4 KiB. About 450 writes were `failed`, and 3 runs of 3 passed with no large value tested.

`min_success` is counted for each kind of operation, and a key's retry draws a new size. Nothing compares the largest acknowledged value with the plan's range.

Each doubling within `value_size` is now one of the [obligations](../obligations.md), owed after each heal. Drivers send the sizes that the load did not draw, so a short run does not lack one by chance. A retry has the size of the write that failed.

The bands are doublings, so a limit inside the last one passes if the values below it succeed.

Tests: `as_root_a_store_must_take_every_size_of_value`, `a_class_that_the_load_seldom_draws_is_sent_on_request` and `a_retry_has_the_size_of_the_write_that_failed`.

# G-618 A run passes although the store refused every large value

Status: open.

An independent test of the models found it. A plan had `value_size = "16 B..256 KiB"`, and the store refused every value over 4 KiB. About 450 writes were `failed`, and 3 runs of 3 passed with no large value tested.

`min_success` is counted for each kind of operation, and a key's retry draws a new size. Nothing compares the largest acknowledged value with the plan's range. No fix has been tried. One must not make a short run of a correct store `invalid` because it drew few large values.

Test: `tests/known-bugs/run G-618` is expected to fail.

# B-909 A `nil` balance in Jepsen's bank is called a malformed file

Status: open.

An independent test of public reports and files found it. A bank's read with a `nil` balance is called a malformed file. It is the store's error, and Jepsen reports it as one.

What it takes: Q167.

Where the cause is: The account left out: violation. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/public/known_bug_b_909_bank_nil_balance_refused.py) is expected to fail.

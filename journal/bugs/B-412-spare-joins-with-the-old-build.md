# B-412 After an upgrade, `add-member` starts the spare with the oldest build

Status: fixed.

An independent test of the operator's tools found it. No action upgrades a spare, so it kept the first build. Real etcd rightly refused it, and the run was `invalid`.

A spare joins with the oldest build that a member of its group runs. The test is `a_spare_joins_with_the_oldest_build_that_a_member_runs` in `nemesis`.

Each new test was seen to fail with the fix taken out. The script that showed the bug on the real programs no longer does.

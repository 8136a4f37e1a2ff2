# P-802 A fault that the store got was missing from the result

Status: fixed.

- **Found by** the audit. An outage of etcd interrupted a kill, and its turn was repeated with another script, whose first step was not reached.
- **Cause.** Earlier attempts were attached by step, and only to faults that were reached. No verdict depended on them.
- **Fix.** `faults_not_reached` has earlier attempts too, and a script's last step takes those of an earlier script's later steps.
- **Test.** `every_attempt_is_listed_although_the_last_is_shorter_and_not_reached`.

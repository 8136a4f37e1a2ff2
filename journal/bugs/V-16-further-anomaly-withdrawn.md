# V-16 A key's second anomaly gave no reason once its first was withdrawn

Status: fixed.

A review of the design found it. It was not seen in a run.

A key counts under its first anomaly. When that kind was withdrawn the key became unknown, although another anomaly was confirmed and listed. It counts under the next one.

Test: `a_key_stays_violated_if_only_the_first_of_its_anomalies_is_withdrawn`, in `verdict/tests/precedence.rs`.

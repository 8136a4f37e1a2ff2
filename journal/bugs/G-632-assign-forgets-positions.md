# G-632 A Kafka file passes although a consumer skips or rewinds after an `:assign`

Status: fixed.

An independent test of the readers found it. Every `:assign` made the reader forget the consumer's positions, although a consumer keeps those of the keys that stay assigned. And only `:txn` counted as a transaction, although one of several polls is named `:poll`, and one of several sends `:send`.

A position is now kept unless its key is dropped or the `:assign` has `:seek-to-beginning?`. Jepsen's table lacks that field, so in a table every `:assign` may still rewind. Any operation of several steps now makes the file at best `unknown`.

`kafkas_polls_are_checked_against_its_sends` has the cases. It had expected a rewind after a plain `:assign` to pass, and that case now seeks to the beginning.

# G-633 A correct counter is blamed in Jepsen's table, which does not mark final reads

Status: fixed.

An independent test of the readers found it. Maelstrom's counters need only their final reads to be right. `history.txt` and `jepsen.log` lack `:final?`, so every read was held to the bounds, and a stale one was a `lost-write`.

The table can't say which rule is meant. So a stale count in a table is now `unknown`, if the last read began after the last add and is within its bounds. The reason names `history.edn`, and `--consistency strict-serializable` still gives the violation. A count that no adds can give is a violation as before.

The test is `a_table_does_not_say_whether_a_counter_may_be_stale_before_its_last_reads`. A table of Jepsen's own counter with such a stale read is no longer a violation without that flag.

# G-4 The final read of a group's offsets asked one node

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** A log whose other nodes had lost every committed offset passed 2 times of 2.
- **Cause.** The final `committed` went to any node.
- **Fix.** It goes to every node that serves the topic.
- **Test.** `as_root_a_groups_offsets_are_read_at_every_node` in `e2e/tests/cheats/final_reads.rs`.
- **Cost.** One request for each further node, group and topic.

# K-405 Ordinary Jepsen and Maelstrom files got no verdict

Status: fixed.

| File | Cause | Now |
| --- | --- | --- |
| Maelstrom's `broadcast` | Taken for lists | `:broadcast` adds to a set |
| Jepsen's `long-fork` | Only `:txn` was a transaction | Any entry whose value is steps is one |
| A log under a compiler's warning | Its first line decided whether it was a log | Any line up to its first operation does |
| JSON whose keys keep their colons | Only values lost their colons | Field names do too |
| Many sets, one of them cut short | One key that was hardly read made the file `invalid` | Such keys' unread writes must be over a quarter of the file's |

The quarter is a judgement. It leaves the rule for a file of one key as it was. Applying that rule to the whole file would pass two large keys of which one was never read after its start.

A no-break space, a code fence and Faultline's own lines in one array were refused with advice about something else. So were an empty file, a comment and lines that end with CR. Each now has its own message, most of them from a look at the error's line (`history/src/pasted.rs`).
A log whose last message has no line end is whole, if its run had ended.

Tests: `analysis/tests/other_tools/layouts.rs`.

# W-90 The README did not list the open bugs

Status: fixed.

A review of the documents found it, also as J-102. The README named three open bugs, while about 25 admitted weaknesses stood only in the journal, and the index marked them as fixed.

Each reproduced bug now has a line in the README and a test, and `scripts/known-bugs` fails if a test has no line. Those that are only suspected are in [open.md](open.md), which the README counts.

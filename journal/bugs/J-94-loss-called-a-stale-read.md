# J-94 A loss whose order the history does not show is called a stale read

Status: cannot be fixed.

A review of the journal found it.

Two writes, of `a` and `b`, overlap. Reads then return `a`, `b`, and `a` for good. One store ordered `a` first, and lost `b`. Another ordered `b` first, lost nothing, and served one stale read.
Their histories are the same, so no name is right for both, and a plan that lists either as known excuses the other. [The weaker name](U-1-stale-read-called-lost.md) claims only what is proved.

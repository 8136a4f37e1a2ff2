# J-83 A real failure is only invalid after an unplanned kill, and so is a store that kills itself

Status: open.

A review of the journal found it.

The first half can't be fixed. A kill that the store need not survive may damage data that is first read at any later time.

A store that sends itself SIGKILL is `invalid` even where BPF shows that no signal came from outside. No fix has been tried. `known_bug_j_83_a_store_that_sends_itself_sigkill_has_crashed` is expected to fail.

# J-38 An agent deleted an operator's files that were put in its folders after it had taken them

Status: fixed.

A review of the journal listed it. An agent [looked for other files](D-471-agent-deletes-operators-files.md) in `cache`, `disks` and `.scratch` only when it first took its data folder, and from then on removed whole folders.

Each removal there now goes by the same names as that first look, and leaves any other entry, with the folders above it (`remove_own` in `agent/src/server/ownership.rs`). A file inside a node's own disk still goes with that disk.
A hunt's folder is no longer removed with the rest of `.scratch` either, but only once its findings have been moved out.

Test: `an_agent_deletes_only_its_own_files_from_a_folder_that_it_has_taken`. It failed before the fix.

Cost: none.

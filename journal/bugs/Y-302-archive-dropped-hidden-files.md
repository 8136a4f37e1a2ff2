# Y-302 The archive left out shipped files whose names begin with a dot

Status: fixed.

An independent tester found it. A fleet's simulated run shipped a folder with `.env`. The archive lacked that file, the machine pruned its copy, and the run could no longer be replayed.

A dot marks the agent's own files, such as transfers in progress, and three listings each left out every such name. A simulated run keeps the user's files under `simulation/files`, with the user's names.

The three now share `is_hidden`, which ignores the names below that folder. A shipped `TRIMMED.txt` or `.manifest.json` is no longer taken for the archive's own either. Files that were left out of an existing archive can't be brought back.

Test: `a_shipped_file_of_any_name_is_archived_and_is_in_a_manifest_that_is_made_again` in `agent`.

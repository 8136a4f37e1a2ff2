# D-471 An agent deleted the operator's own files under `--data`

Status: fixed.

A tester of the fleet found it. An agent was given a folder that already had `disks/staging/db1/root.qcow2` and `cache/notes.txt`. It deleted the first as the disk of a run that had ended, and the second to make room. It took any folder, and removed by name.

An agent now refuses a folder whose `cache`, `disks` or `.scratch` holds anything that an agent would not have put there, and names the file. It marks a folder that it takes with `.faultline-agent`, and does not look again. The names decide, and not whether the folder is empty, because an earlier build's folder has no mark and may also hold logs or `lost+found`.

Tests: `a_folder_in_which_the_agent_would_delete_anothers_file_is_refused`, and `a_folder_of_an_earlier_build_is_taken_and_is_the_agents_from_then_on`.

Cost: one file in the data folder. What is put in those three folders after the agent has taken them is [J-38](J-38-operators-files-in-a-taken-folder.md).

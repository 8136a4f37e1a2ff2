# D-474 The index left out a fleet run whose command had died

Status: fixed.

A tester of the fleet found it. Of three nights in one folder, the last had printed a violation, and its command was then killed. `faultline report` said "2 of 2 passed".

A fleet run's folder holds only its `.faultline` marker until the run is fetched, and the index looked for a result or for facts.

The index now lists, with no verdict, any folder that a command claimed for runs and that has none beneath it. That also covers a command that died in the queue, or whose set-up failed. Saving the first facts there would not have, and would have kept `fleet attach` from using the folder.

Test: `an_index_lists_a_folder_whose_command_died_before_it_wrote_anything`.

Cost: the folder of a refused run, or of a fetch of a wrong id, counts as not passed until it is removed.

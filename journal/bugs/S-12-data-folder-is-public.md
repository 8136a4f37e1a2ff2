# S-12 Every team's runs were readable by all users of an agent's machine

Status: fixed.

User `nobody`, which is also every store's user, could read all runs in an agent's data folder and its archive, unless systemd had made the folder.
The agent gave mode 0700 only to a data folder that did not exist yet, and opening the archive, or `fleet up`, had made it already.

A fleet's agent now sets both folders to 0700 when it starts, and again before each run and each deposit, since a disk may become writable only later.
It refuses a folder with the sticky bit, such as `/tmp`, which it must not close.

The test is `an_agent_closes_its_data_folder_and_its_archive_to_other_users`, in `e2e::fleet`. A backup of the archive now needs the agent's user.

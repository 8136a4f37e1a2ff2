# X-706 The real engine dropped a shipped folder's empty folders

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A store that lists an empty `plugins/` started in simulation, and died on the real engine.
- **Cause.** A bundle listed only files.
- **Fix.** It lists an empty folder with a hash of zeros, and the agent makes it. Digests leave those out, so saved plans keep theirs.
- **Test.** `a_shipped_folders_empty_folders_are_installed_and_leave_its_digest_alone`.

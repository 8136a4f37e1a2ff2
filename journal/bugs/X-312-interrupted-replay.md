# X-312 Ctrl-C made `replay` report a difference

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** It said "NOT identical", and named a first difference.
- **Cause.** The signal cancelled the replay, which was then compared with its run.
- **Fix.** It says that the replay was interrupted, as one with `--until` already did.
- **Test.** `an_interrupted_replay_is_not_compared_with_its_run`.

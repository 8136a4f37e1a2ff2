# X-408 etcd's `compact` action discarded updates that no watch had delivered

Status: fixed, unless the plan names the action.

- **Found by** an independent tester.
- **How it showed.** A correct etcd was `invalid` under `watch` and `action`, even with `compact = false`, since over 5% of its updates could not be checked.
- **Cause.** The adapter offers the action unasked, and compacts to the newest revision. Only the drivers know which updates are undelivered.
- **Fix.** Under `watch` the action is drawn only if the plan declares it or a script names it. The drivers compact there anyway, as far as is safe, unless the plan tells them not to. An action that compacted to an older revision was rejected, since no age is safe: with many workers an update may wait long for its watch.
- **Tests.** `the_adapters_compaction_is_drawn_only_if_the_plan_names_it`.
- **Cost and limits.** A plan that names the action can still be `invalid` in this way.

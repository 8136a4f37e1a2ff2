# D-713 A pass that an earlier build archived unfinished is still shown if the fetch does not bring its record

Status: open.

This is what [D-651's fix](D-651-unfinished-result-taken-for-final.md) leaves, and its author found it. `fleet attach` refuses such a pass when it sees that the fetched record has no manifest.
Over `--fetch-limit`, or after trimming, it fetches no record, and exits with 0. Only a run that a build from before that fix archived can be in this state.

Refusing a pass with part of a record and no evidence was tried in that fix, and refused right passes that had been trimmed. What is left to try is to look for the record's manifest in the attempt's own manifest, which trimming keeps.
That was not built. It must let through a trimmed run that was archived again, whose new manifest lists no record or a part of one, and an archive from before attempts had manifests.

Test: `as_root_known_bug_d_713_an_archived_pass_whose_record_has_no_manifest_is_no_pass_over_the_fetch_limit` in `e2e/tests/fleet/endings.rs`. It does not show the trimmed case.

# D-402 No fetch could bring a replaced copy that had lost its manifest

Status: fixed.

A review of the code found it. A keeper keeps a finished copy of another attempt if it has a result or a file that the archive lacks, even once its manifest is lost or damaged. But a fetch knew the copy's files only from that manifest.
So every fetch of the run failed and named the copy, and only an operator on that machine could read what might be the run's only result.

The keeper now writes the names and hashes of what it finds on disk to the copy's `.listed` file. A fetch brings those files under `superseded/`, says that they are unchecked, and still fails. They never replace a file that the fetch has already.
`fleet fetch --archive` adds them to the archive, and the keeper then removes its copy. The list is not a manifest, so such a copy is never taken for the run's archive.

The tests are `a_listed_copy_with_no_good_manifest_is_fetched_as_unchecked_and_goes_once_that_is_archived` and `an_unchecked_file_never_replaces_one_that_is_archived`, in `agent/src/archive/simulation/other_attempts.rs`.

Format: `.listed` was always empty. Cost: the keeper hashes such a copy twice at each sweep, where it did once. In a bucket, which has no keeper, an attempt with a damaged manifest is still only named.

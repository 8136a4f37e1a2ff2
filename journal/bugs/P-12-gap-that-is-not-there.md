# P-12 A gap that is not there stays for good, and the commands disagree about it

Status: fixed.

Every recorder was frozen for longer than its lease, with its files whole. `run` and `check` read every operation from those files, and still said
`incomplete` with 0 recorded. `export` and `faultline-verify` found no gap.

The verdict kept the manifest's gaps and its count, which say only what the live recorders could deliver at the seal. A stream that has been read is
now judged by that reading alone, against its proved end, as the other two commands do. An end that was never proved is still a gap.

The test is `a_gap_at_the_seal_is_no_gap_once_its_stream_has_been_read_whole`, in `verdict/tests/op_set_digest.rs`.

A run that gives up its load or its final reads said "the record has a gap" even if the record was whole afterwards. The reason now names the live recorders' copy. Only that wording changed, and no test checks it.

# G-49 A `repair` that a planned kill interrupts is run again, and may then fail for ever

Status: fixed.

An independent test of the operator's tools found it. An interrupted `repair` was run again until it succeeded. One that begins with `rm -r`, like the guide's, fails once its work is done, so the node never started and the run was `invalid`.

The repetition's exit code is ignored, and the store starts. If it still refuses its disk, that exit earns a new repair. Not to repeat the command at all would start the store on a half-removed folder.

The test is `a_repair_that_was_interrupted_may_fail_when_it_is_repeated` in `sandbox`.

Each new test was seen to fail with the fix taken out. The script that showed the bug on the real programs no longer does.

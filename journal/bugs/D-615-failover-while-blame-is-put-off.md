# D-615 A dead store is not blamed if the nemesis is lost while the blame is put off

Status: fixed.

The limit was 4 s, and a store refused every request for good after a pause. The nemesis was killed 5.5 s later, and the verdict was `invalid` instead of `store-failure`, in 3 runs of 3.
It came with the second fix of [D-415](D-415-overload-with-no-success.md), and a tester of that fix found it.

`judge_silence` wrote its provisional reason where final ones go. A successor took any such reason to mean that the store had been judged, and never waited for service again.

The provisional reason now has a key of its own, which the journal shows if there is no final one. A successor that finds it resumes the wait, and judges a store that is still silent as its predecessor would have.
Otherwise the reason stays, and the run is `invalid`. The successor blames no store that serves in part, since an overloaded one looks like that for a limit after its silence.

The test is `a_successor_blames_a_store_that_is_still_dead_after_the_blame_was_put_off`, in `nemesis/tests/overload`. The control is the test after it.

Cost: a store that hangs for over a limit, and serves again before the successor has judged it, still makes the run `invalid` and is no store failure.

The tester also asked whether an excused exit while the blame is put off should clear the store, as it does. That is kept: the blame rests on the second limit too, and the exit may be why an overloaded store did not serve in it.
The run is `invalid`, which `a_kill_from_the_host_while_the_blame_is_put_off_leaves_the_store_in_doubt` checks.

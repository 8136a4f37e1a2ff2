# B-417 A failed check was forgotten if the nemesis stalled

Status: fixed.

An independent test of the operator's tools found it. A check with no `settle` exited with 1 once, while the nemesis was frozen for 1.5 s. It was run again, and the run passed.

The nemesis logged every ending but a pass as `Stalled`, which threw the exit code away. It logs the code and the stall apart. A failure that recurs is the store's, and one that does not is a suspicion.
A timeout during a stall measured nothing, and is still only repeated.

Cost: a correct store's run is `invalid` if a freeze makes its check exit with 1, as through the command's own timeout. Any `settle` above 0 avoids that.

Tests: the three cases of `checks/commands.txt` that begin "It said no". They cover the rule. The nemesis's part was checked by repeating the run that showed the bug.

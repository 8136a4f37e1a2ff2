# B-408 A frozen nemesis made a quick recovery invalid

Status: fixed.

An independent test of the operator's features found it. The nemesis was frozen for 1.7 s just after a heal. The store took writes after 0.4 s, but the recovery was timed until the nemesis saw it ready, and the run was `invalid`.

A late yes counts only as far as a no, or a member that served nothing, bears it out. A recovery that the drivers did not see is also no obstacle if its episode is void, since the retry is timed.
The test is "The nemesis asked too late, and the record shows that the store had recovered", in the golden `availability/objectives.txt`. That case had asserted `invalid`.

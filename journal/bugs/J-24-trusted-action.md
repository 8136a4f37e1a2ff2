# J-24 An operator action that does nothing useful is confirmed

Status: cannot be fixed.

A review of the design listed it. What an action should do is known only from its probe. Faultline checks that the probe fails beforehand, that it passes afterwards, and that one of the two commands needs the store ([L-2](L-2-probe-never-asks-the-store.md)).
A `flush` that flushes and one that only sets the flag which its probe reads give the same answers to all three, and to every client.

The same holds for a spare that never serves while another fault lasts until its removal ([D-482](D-482-spare-that-never-runs.md)). The store lists it and it runs, so the action took place. A correct spare without a quorum is as silent, and no store owes service during a fault.

# J-73 A correct long register with silent refusals ended `unknown`

Status: fixed.

An independent tester found it, with `key_memory` at 256 KiB, 15% of outcomes unknown, and all of those landing up to 3 s late. With 12,000 operations, 21 seeds of 400 showed it. It had two causes.

- **In 20 seeds the window was too large.** A window with no order was given as many unknown writes as it had operations, and then exceeded the limit before its search began. Most were old swaps, whose expected values were long gone. It now gets one plain write for each refusal, the newest swaps that it can use, and one delete for each operation that could need one.
- **In one seed a cut came too early.** A write counted as overwritten if it ended before any operation of a later block began. But a silent refusal fits nearly any block, so it proves nothing of the kind. Cuts now ignore such refusals.

All 400 seeds pass. Test: `long_registers_whose_pending_writes_all_land_late_pass_in_little_memory` runs the first 100, which have both causes.

Cost: two concurrent writes that only silent refusals follow stay open until the next read or write. The choice among unknown writes is still greedy, so another such register may yet be `unknown`.

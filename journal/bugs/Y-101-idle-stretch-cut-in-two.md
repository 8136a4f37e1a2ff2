# Y-101, Y-106, Y-108 A script's idle stretch was outside the account of time

Status: fixed.

- **Found by** an independent tester.
- **How it shows.** A lost controller cut a required stretch in two, which still counted (Y-101). After a stretch no suspect got settled reads (Y-106). A fault within a stretch could never count (Y-108).
- **Cause.** No event recorded a script's stretch, as for [X-102](X-102-drain-of-a-lost-controller.md) and [X-201](X-201-no-settled-reads-after-idle-time.md).
- **Fix.** None of its own. The three cases no longer showed once [the account of time](../account-of-time.md) was in, and they have no test of their own. A pause of the nemesis also gave Y-101, and was not tried again.

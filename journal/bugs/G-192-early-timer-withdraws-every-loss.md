# G-192 An early timer withdrew every later violation

Status: fixed.

An independent test of the verdict's fixes found it. It came from the first fix of [J-54](J-54-deviation-excuses-no-loss.md), whose file has the case and the reasoning.

The test is "A timer that kept true time on a slow clock costs no data" in the golden `attribution/kills.txt`, which failed without the fix.

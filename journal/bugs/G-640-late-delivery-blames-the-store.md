# G-640 A late delivery that a library held got a correct queue blamed

Status: fixed.

An independent test of the clients found it. [G-638](G-638-library-holds-a-delivery.md) has its cause, its fix and its tests.

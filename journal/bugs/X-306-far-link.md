# X-306 A far simulated link carried a third of its bandwidth

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A restarted node fetched 14 MB over 10 Mbit/s and 240 ms in 50 s, and got `no-recovery`. It really takes 13.4 s.
- **Cause.** The timeout was always 200 ms, and each one sent the whole window again, into a queue with no limit.
- **Fix.** The timeout follows the round trip, a timeout sends one segment, and a congestion window keeps the queue near 200 ms. That fetch now takes 12.7 s. [The journal](../simulator-against-linux.md#tcp) has the options.
- **Cost.** A new connection has a slow start. So the megabyte of `delays_holds_and_narrow_links_take_their_time` takes 1.3 s, where that test expected 1.1 s.
- **Test.** `a_far_link_carries_its_bandwidth`.

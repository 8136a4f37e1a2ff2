# N-202 A late reply to `leader` shifted every later reply by one

Status: fixed.

A client answered "no leader" when its node timed out. The library kept it, and each later request got the reply to the one before. `conform` approved the adapter, and a correct store got violations.

**The libraries** keep one client of each node for `leader`, and never give it an operation. Closing a client only after a slow answer was rejected, since a client's own timeout may be short. Closing it after every "no leader" would reconnect to each standby at each question.

**`conform`** holds back the replies to `leader` for 1.25 timeouts, and then checks that the next write waits for its own reply. For a group model it plays the example instead.
It also reports named leaders that keep refusing a write which another node takes. A follower that forwards writes can't be told from a leader without a fault.

Tests: `a_late_reply_to_leader_that_the_next_request_takes`, `a_leader_that_does_not_lead`, and one in each library.

# Y-505 to Y-508 The drain's new rules blamed two correct queues, and its window was wrong both ways

Status: fixed.

- **Found by** an independent tester of the fixes of [X-101](X-101-canary-never-comes-back.md), [X-105](X-105-lost-fillers.md) and [Y-103](Y-103-drain-buries-a-slow-store.md).

| Id | What happened | Fix | Test |
| --- | --- | --- | --- |
| Y-506 | A queue with 8 partitions, each of which holds back its last message, got a violation: 8 markers need not reach each partition | The search for a missing message sends unowed fillers in each step | `a_search_pushes_a_message_through_that_is_held_back` |
| Y-505 | A queue that puts an expired delivery at its held-back tail was `invalid` | An overdue redelivery gets fillers too, and those are acknowledged | `a_canary_that_is_held_back_at_the_tail_after_its_first_delivery_is_pushed_through` |
| Y-508 | Cheap answers of "empty" opened a window wide. The deliveries that followed timed out, and excused a loss | Such answers open a window only to 8 | `only_deliveries_open_a_window_wide_and_a_long_poll_does_not_close_it` |
| Y-507 | A long poll of 0.4 s was taken for overload, and tripled the drain's time | An answer is compared with the quickest of its own kind | The same |

**A wrong step.** The fillers for Y-505 first doubled as the others do. A queue that delivers in bursts then had thousands in front of its markers, and was `invalid`. They no longer double, and the delivery of an earlier step's fillers counts as progress (`a_filler_is_progress_only_once_no_more_of_its_kind_can_follow`, and the cheat `obligations/control-bursts`). The first of those does not check that the drain closes its fillers. Shorter bursts were [missed too](Y-702-drain-misses-short-bursts.md).

**Limit.** A store that can't make 8 deliveries for each of a driver's nodes within the timeout still gets some unknown dequeues.

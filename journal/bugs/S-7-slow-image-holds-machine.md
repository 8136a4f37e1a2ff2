# S-7 A 26 KB image held a machine for over an hour after its run was cancelled

Status: fixed.

The image had a link whose target was 900 KB of `a/../`, and 4,000 entries that each passed through it 40 times. The agent went on unpacking after the run was cancelled.
The next run was given the machine, and waited behind the first run's removal.

The number of links in a path was limited, but not the number of steps. Repeated opaque whiteouts were quadratic too. And a run's removal waited for every request in progress, without a limit.

A link's target may now have 4,095 bytes, as on Linux, and an image has a budget of lookups that grows with its entries. A run's removal cancels an unpacking, and refuses the requests that have not begun.
After 5 s it closes the nodes' channels, since a store could otherwise make each of thousands of queued requests take 20 s.

The tests are `an_image_that_takes_far_more_steps_than_it_has_entries_is_refused` and `a_cancelled_unpacking_leaves_nothing` in `image`, and `an_interrupter_fails_the_calls_that_wait_for_a_node` in `sandbox`.
Deleting a run's files still takes time in proportion to their number, and the machine is listed as healthy meanwhile.

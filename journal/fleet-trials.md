# The nightly plan on separate machines, alone and thirty at once

## The questions

One machine of 32 cores holds the nightly plan's 40,000 op/s. It can't answer these, since its processes share their cores, one kernel and one clock, and its packets cross no network.

1. Do five one-core machines hold 40,000 op/s for the tester, within 1% while no fault is in force? If not, what saturates, and how few do? This takes one run's 20 machines, a few spares and one for etcd.
2. Does a run pass when a store's machine is lost for good, and a spare is present?
3. With 30 such runs at once, while machines fail, does each get the right verdict, at its rate, and what do etcd and the archive take? This takes 600 machines, once.

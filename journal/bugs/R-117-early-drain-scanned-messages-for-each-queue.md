# R-117 After an early drain, the checker scanned all waiting messages once for each queue

Status: fixed.

A review found it, and nobody has seen it in a run. With 10,000 queues and 2 million waiting messages, that is 20 billion steps in the task that follows the record.

The checker now passes over the messages once, and gives each to its queue. The method that scanned for one queue is gone. There is no new test, since only the time differs. The tests of early drains cover the result.

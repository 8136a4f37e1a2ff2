# Holding the rate with 2,000 workers

## The questions for separate machines

A packet between small virtual machines costs many times what it does on one large machine. So only 25 of them, and one for etcd, can answer these:

1. What do 2,000 workers make there with a bare client and the same store? That is the limit.
2. Where does a worker's turn go, and why do 5% of requests time out with no fault in force?
3. What does each change to the store and to the driver gain by itself?

# X-6 The Kafka adapter called every compressed batch damaged

Status: fixed.

With `compression.type=gzip` on the brokers, every poll failed with "a damaged batch", and the run was invalid. The adapter is built without codecs, and the brokers compressed what it sent.

The adapter now creates each topic with `compression.type=producer`, which overrides the brokers' setting. The test is `a_topic_overrides_the_brokers_compression`.

The cost is that the brokers' compression is not tested. Turning the codecs on was tried: it adds seven packages, among them a second version of zstd and a C library for LZ4.

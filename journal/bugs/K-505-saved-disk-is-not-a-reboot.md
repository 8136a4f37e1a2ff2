# K-505 A saved disk was not what a reboot leaves

Status: fixed.

It lacked extended attributes. A file of the image that the store had removed outside its data came back, such as a mark that it has yet to be set up. And `/run` and `/dev/shm` were kept, although the later node has a new boot id and no System V memory.

An archive now has `user.` attributes, and omits those two directories. A removal is repeated only if the later image has the same bytes there, since the file may be part of a newer build. Older archives unpack as before.
The tests are in `sandbox/src/inside/saved_disk/tests.rs`.

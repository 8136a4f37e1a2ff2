# A-23 An image with `/dev/tty0`, or a link such as `/app -> ../srv`, was refused

Status: fixed.

Docker runs both. Only eight named devices were allowed, and a link that climbed above the root was taken for an escape.

Every device is now left out, since a node has its own `/dev`. The root is its own parent, as in Linux. Layers are applied to a tree in memory, so such a link reaches nothing on the host.

The tests are `every_device_is_left_out` and `a_link_above_the_root_stays_in_the_image` in `image/src/unpack/tests.rs`.

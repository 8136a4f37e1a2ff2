# P-302 One refused read spared a watch store the final reads of its keys

Status: fixed.

- **Found by** reading the driver, and reproduced with a toy store that refuses five reads of each six.
- **How it showed.** A node that had lost a group's keys passed.
- **Cause.** An adapter need not answer reads if its store never compacts. The driver tried one read before each marker, and while none had succeeded it took the adapter for such a one.
- **Fix.** After the load a refused read is repeated, as each other step of a final read is. Once any read has succeeded, a group's final read does not go on without its own.
- **Test.** `as_root_a_refused_read_does_not_spare_a_watch_store_its_final_reads`.

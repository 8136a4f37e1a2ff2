# X-309 A simulated hold of `one-connection` took one in all

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A hold from `n1` to `n2 n3` was confirmed while one replica still answered, so a store that aborts under the real hold passed.
- **Cause.** The hold chose one connection, where the real relay chooses one for each sender and receiver.
- **Fix.** It chooses one in each direction. Every hold now sees every packet too, as in the relay, so overlapping holds choose alike.
- **Test.** `a_hold_of_one_connection_takes_one_in_each_direction`.

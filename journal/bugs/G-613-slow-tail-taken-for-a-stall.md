# G-613 A tail of slow requests was taken for a stall

Status: fixed.

- **Found by** an independent test of the objectives.
- **How it showed.** 2% of a store's requests took 3 s and held up no other. It missed "95% within 100 ms" in 9 runs of 9, with about 900 requests that "came due while the store stalled".
- **Cause.** A driver judged a lane's calls once a prompt one was 0.5 s old, although earlier calls were still in flight. When those ended, the prompt calls between them were gone.
- **Fix.** A call is judged only once every call that was sent before it has ended, which is its timeout and 0.5 s later (`driver/src/delays.rs`).
- **Test.** `slow_calls_with_prompt_ones_between_them_are_no_stall`.
- **Cost.** A driver keeps each call for that long, and one that is killed has not logged the stalls of single nodes in that time.

# G-668 An action that needed over half of `ready.heal` was killed again and again

Status: fixed.

An independent test of the operator's tools found it. A command took 9 s, `ready.heal` was 11 s, and a correct store's run was `invalid`.

Attempts are cut short after 2, 4, 8 s and so on, since one may hang on a fault that has since been healed. The limit passed before any attempt had had all of it.

If an attempt has been cut short, the action now goes on until one has had the whole limit. That leaves out changes of members, which go on in the store, and steps of optional scripts with a shorter limit.

Test: `an_action_may_take_nearly_all_of_its_limit_in_one_attempt`, in `nemesis/tests/actions`.

Cost: an action that hangs is given up after up to three times `ready.heal`, where it was twice.

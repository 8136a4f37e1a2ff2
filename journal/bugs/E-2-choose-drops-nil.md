# E-2 In an own model, `choose({ value, nil })` dropped the `nil`

Status: fixed.

An independent test of the models found it. `choose({ value, nil })` had one outcome, so a cache that may forget got `illegal-reply`. The verifier agreed, since it runs the same file.

Cause: `choose` counted its options with `#`. Lua builds the same table from `{ value, nil }` as from `{ value }`, and `#` may stop at any earlier `nil` too.

| Option | Why not, or why |
| --- | --- |
| Take the options as arguments, and refuse a list | Every model that chooses would break, those in stored runs too |
| Accept arguments as well as a list | The list would still lose its `nil` |
| Read the size of the table's array | It is rounded up for a list that has grown, which would make up options |
| Mark the end of a list that is written out in the call (chosen) | It needs Lua's tokens, and no more of its grammar |

`choose` counts up to the greatest index. `model-file/src/option_lists.rs` wraps the last item of a written list, so that a mark follows it. A list that a variable holds still ends at its last item that is not `nil`:
that is what the value is, for `#` and `ipairs` too. Marking every table was rejected, because a list that later loses an item would gain a `nil` option, and so pass a store that forgets.

Tests: `nil_is_an_option_wherever_it_stands` and the property `strings_and_comments_among_the_options_hide_none`, which both failed before the fix. The property passed 5,000 cases. `no_option_is_made_up_and_a_models_own_choose_gets_its_list_unchanged` is the control.

Cost: a few more instructions for each such call. It was not timed.

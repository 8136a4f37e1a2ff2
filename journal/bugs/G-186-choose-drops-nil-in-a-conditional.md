# G-186 `choose` still dropped a `nil` behind `and` and `or`, or under another name

Status: fixed.

An independent test of the fix of [E-2](E-2-choose-drops-nil.md) found it. Each list that can be the value of the argument is marked, and so is each call by a name to which `choose` is assigned.

Test: `nil_is_an_option_wherever_it_stands`, whose new cases failed before the fix.

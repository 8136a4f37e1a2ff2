# Y-307 A hunt of another model made a failure `gone`

Status: fixed.

An independent tester found it. `fleet report` called `register/lost-write` gone after one hunt of lists whose plan had the same name.

A hunt's digest had no model and no number of nodes, so all hunts agreed in both. It now has every model that the plan's variables draw, and the most nodes.

Test: `a_hunts_digest_has_its_model_and_its_nodes` in `cli`.

Cost: a failure that only a hunt of an earlier build showed is never called gone by a later hunt, since its model is not known.

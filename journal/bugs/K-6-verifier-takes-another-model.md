# K-6 `faultline-verify` confirmed a forged pass by the rules of a weaker model

Status: fixed.

The verifier took the model from `evidence/terms.json` alone. With that one file changed from `fifo-queue` to `at-least-once-queue`, it confirmed a pass of a FIFO run that had a
violation, while `result.json` still said `fifo-queue`. It also accepted a run with no `facts.json`.

It now objects unless the model and its settings are the same in the evidence, in `result.json` and in `facts.json`, and the evidence and the facts agree on the drain. A run must have
`facts.json`. The output names the model, since a folder in which every file was changed is a true pass of the weaker one. `plan.toml` is not compared, because users edit it to run it again.

Test: `the_verifier_holds_a_run_to_the_model_of_its_result_and_its_facts` in `e2e/tests/tools/folders.rs`.

# D-448 An unknown flag printed no JSON under `--json`, and a report suggested a flag that `check` refuses

Status: fixed.

A tester of the tools found both. The argument parser exited by itself, before the form of the output was known. And the report of an unknown run suggested `--memory`, which is only for a history file.
The tests are `an_unknown_flag_is_an_error_in_json_too` in `e2e::check`, and `an_unknown_run_is_offered_only_the_limits_that_a_check_of_a_run_takes` in `report`.

# Y-304 A cancelled run replaced the build that it was compared with

Status: fixed, with X-511.

An independent tester found it. One cancelled `run --build main --against main` became `main`, with no failure, so each later gate called the known bug new.

Any run with a verdict stood for its name. Since X-511, only one that passed or had a new failure does.

Test: `a_name_stands_for_its_latest_files_and_never_for_a_run_that_failed_against_it` in `cli`.

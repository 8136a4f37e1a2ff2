# C-6 `shrink --out` made the user's other plans test an old build

Status: fixed.

`shrink --out plans/bug.toml` linked `plans/shipped/mystore` to the failed run's build, and every plan in `plans/` preferred that link to the `PATH`. A nightly plan then passed on the old build.
A second shrink replaced the first one's link.

A plan now follows a link only for a file whose digest it has, so one that a person wrote follows none, even in a folder that an earlier version left. A shrunk plan's links go in a folder of its own,
such as `bug.shipped/`. A run's folder keeps `shipped/`.

Test: `only_the_saved_plan_follows_the_links_beside_it` in `plan/tests/plans.rs`.

# N-104 The wrong image of an index was taken, or none of an archive

Status: fixed.

`variant` was not read, so `amd64/v4` was taken if it came first. The lowest variant is now taken, since a fleet's processors may differ from the one that pulls. A layout's tag with an entry for each platform goes through the same choice.

An archive's names were compared as text, and skopeo saves `db:1` as `docker.io/library/db:1`. They are now compared in full, and then under podman's `localhost/`.

Tests: `the_build_that_needs_least_of_a_processor_is_chosen` and `a_saved_image_is_found_by_its_short_name`.

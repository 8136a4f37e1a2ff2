# E-9 The guide named too few permissions for a bucket

Status: fixed.

A review of the assumptions about other systems listed it. The guide said that agents must write, read and list the bucket. They also delete objects and abort uploads, which S3 permits separately. With the documented permissions `fleet delete` failed, and a failed upload left its parts.

The guide now names all five permissions, and the lifecycle rule that removes the parts of an agent that dies during an upload. No agent can abort that upload, since its id is lost and the S3 client can't list uploads.

Test: the S3 server of `e2e/tests/fleet/buckets.rs` refuses any request whose permission the guide does not name, and `a_run_is_deleted_from_a_bucket_with_the_permissions_that_the_guide_names` deletes a run. It was not tried against AWS itself.

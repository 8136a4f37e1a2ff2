# W-30 Two keys that get one store revision, or one id, pass

Status: disproved.

A review of the documents listed it as a wrong pass. Neither breaks what the plan says that the store promises. Under `unique-ids` a key is one sequence, and two sequences may both begin at 1.
A `store_revision` counts the changes of a store *or of a shard*, and a store that shards by itself, or commits several writes together, gives one number to two keys and is correct. No write is lost, changed or read stale by that.

A store may promise more, as etcd does. A check across keys would need a plan to say so, and is a new model.

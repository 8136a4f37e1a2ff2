# E-10 The MongoDB example named an error that PyMongo 4 lacks

Status: fixed.

- **Found by** a review of the examples' assumptions.
- **How it showed.** Each refused read had an `AttributeError` as its reason, in place of `failed`.
- **Fix.** The client takes `NotPrimaryError`, or else `NotMasterError`.
- **Test.** `test_mongodb_knows_a_refused_read_by_either_of_its_names`, which failed before the fix.

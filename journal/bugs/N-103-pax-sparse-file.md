# N-103 A sparse file in a PAX layer was mangled

Status: fixed.

The node got the entry's map and data under the name `GNUSparseFile.N/table`. GNU's old format has a type of its own, which was refused, and its three PAX formats look like regular files.

An entry with any `GNU.sparse.` record is now refused, as the guide says, with the remedy. Unpacking was not built: the `tar` crate reads only the old format, and holes would need a limit of their own.

Test: `a_sparse_file_is_refused_in_each_of_tars_formats`.

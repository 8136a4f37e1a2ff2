# L-501 A run was admitted on too low an estimate of its disk

Status: fixed. The volume review called it N-7.

Lists were given the registers' 24 bytes an operation, and took 43 after ten minutes. No model's figure had the checkers' temporary files, or the headers of a slow run's frames.

`controller/src/disk_needs.rs` now adds up the record, the evidence and the temporary files, by the plan's mix, length of lists, batches and commit interval, for the most that any one machine may hold.

Test: `no_model_is_admitted_on_less_than_it_was_measured_to_need`, in `controller`.

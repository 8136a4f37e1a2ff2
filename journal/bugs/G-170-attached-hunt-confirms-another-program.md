# G-170 A saved plan with no links ran an installed program of the same name

Status: fixed.

An independent test of the operator's tools found it. `fleet attach` saved a shrunk plan that ships `server`. `--confirm` ran a `server` from the `PATH`, and confirmed a fix that nobody had made, in 2 tries of 2.

Only the command that began a hunt knows where its files are, so only that makes links. A saved plan did not say whether `server` had been beside the plan or installed. The same befell a copied plan, and one whose link's target had been deleted.

A file that was not found as an installed program is saved as `./server`. A saved plan looks for such a path only beside itself and through its links, and is otherwise refused with exit code 2. The warning about a changed hash gives the path.
Putting the user's paths in the hunt's spec was rejected: they mean nothing on another machine, and would not help a copied plan.

Test: `a_saved_plan_takes_an_installed_program_only_if_its_run_did`, which failed before the fix.

Cost: to run a saved plan with an installed program in place of the checkout's, remove the `./`. A plan that an earlier build saved does not say where its files were, and is read as before.

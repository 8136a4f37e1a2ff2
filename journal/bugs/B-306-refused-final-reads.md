# B-306 A correct store that refused some requests could not pass `eventual`

Status: fixed.

- **Found by** an independent test of the models.
- **How it showed.** With 15% refusals on 5 nodes, the run was `invalid` 3 times of 3: the nodes "did not answer the final reads".
- **Cause.** Each refusal stopped all of a driver's final reads for `converges_within`.
- **Fix, tests and cost.** As for [B-313](B-313-refusals-extend-converges-within.md).

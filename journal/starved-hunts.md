# Hunts and shrinks on a starved machine

## The problem

A hunt took a run for starved only if its cores were over 90% busy. Three starved runs of one seed ended it as `invalid`, and starved runs and trials used up `--for` and `--shrink`. `faultline shrink` took a starved run for one in which the failure did not show. So a busy neighbour could cost a pass or a shrunk plan.

## The choice

Starved time can earn a pass, and can't cost one (`hunt/src/starvation.rs`).

| Rule | Bound |
| --- | --- |
| A run is starved if it only tested too little, and its agents logged starved time or its cores were over 90% busy | |
| It is made again, and uses none of its seed's three losses | Ten times. From the third, a pass needs a whole run of that seed, so no hunt passes on less than before |
| A hunt that lacks only runs or episodes when its time is up goes on, for as much load as was starved | Its own time again, but at least 5 and at most 30 minutes |
| A starved trial is made again, and a shrink's limit leaves out the starved time | The same |

| Other option | Why not |
| --- | --- |
| Stop the hunt's clock in starved time | A hunt that had earned its pass would go on too, and on a host that is never calm a gate of a minute would always take its whole bound |
| Go by the agents' events alone | They report only what something outside the run takes, such as the hunt's other runs. A run whose own load fills its cores would no longer be made again |
| Drop the rule that more runs must complete than are lost or starved | A store that spins would pass on its few calm runs. The overtime lets a hunt meet the rule instead |

The first version began such runs while the search's own were still under way, and let them earn more overtime. On a busy host, hunts of a second then made runs that no pass needed, and one that could never have its episodes took 5 minutes. A confirmation makes up only its starved runs.

These rules were chosen by reasoning and tested in the hunt's simulation. The bounds are not measured.

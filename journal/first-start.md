# A crash in the first start

## The problem

Faults began only once the store was ready, so the code that creates its files and its identity never met one. A sweep of crash points had shown that a one-node etcd can run and never serve after a kill in its first start.

## The design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Who injects it? | The controller, before the store's setup | The nemesis, as an episode. Every rule on recovery assumes a load, and a store that has served |
| What if the start then fails? | The cluster is set up again with no crash, as after a host's kill. The store is blamed only if that one comes up | Blame at once. A wrong flag also makes a node exit. Or an undisturbed start first in every run, which doubles each run's start to save time in the few that fail |
| What may excuse it? | The host's own problems, by the rules for any exit or silence. The start is then repeated, with the crash | |
| Is it on by default? | No. `faults.first_start` names the worst crash that the store survives | Part of `kinds = "all"`. Many stores expect an operator to clear a half-made directory |
| Which nodes? | Those that begin at once, with no `init` | All. A crash in a plan's own script says nothing of the store |
| What if no node reaches its step? | The cluster is set up again with an eighth of the step, and then with the first | A crash on a timer, which would mostly fall after the start. `invalid` at once, which a correct store with a short start would get on most seeds. A pass, which was the first design ([L-802](bugs/L-802-first-start-never-crashed.md)) |

## A wrong guess

The first version took any entry in the hosts' list of excuses for an unhealthy host. That list always ends with the time since the last report, so no store would ever have been blamed. One run of etcd showed it.

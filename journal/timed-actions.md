# Operator actions at a transition's steps

## The problem

etcd's issue 20271 needs a defragmentation while that member applies a snapshot. Eight minutes of the stock plan had none within a second of one, because the search timed faults by a store's steps and actions only by the clock.

## The design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which transitions? | Those that the store begins get an action as one more effect. A catch-up, a start or a checkpoint gets a family of episodes that provokes it | The first alone. A store with one group has no such episode in its first minute, and never begins a catch-up by itself |
| Which step and action? | The least tried pair, of the file operations of earlier such tasks and the lines that mostly have that cause. A wait names three steps | One step. Most do not occur in every catch-up |
| How does a request meet a step of 1 ms? | Two times in three, the node's syncs are slowed from that step on | Freezing the node until the action arrives. A frozen node accepts no request |
| Which runs of a hunt owe the declared actions? | The first that declares each | All. Three changes of members took 42 s of one run of 60 s, on a busy machine, and single actions took every third turn after that |

A plan without actions draws neither, so `bench/blind`, whose plans have none, can't measure this.

## A wrong guess

The nemesis ran these scripts, but a plan refused an action on an event's node, so no saved schedule with one could have been loaded. The test that saves drawn scripts had no plan with actions.

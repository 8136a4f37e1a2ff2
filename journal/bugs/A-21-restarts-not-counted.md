# A-21 Restarts by `restart` and `upgrade` were not counted

Status: fixed.

A run of ten rolling restarts reported "0 restarts" and "no node was ever restarted". The count was derived from a fault's kind, and an action's kind does not say how many nodes it got to.
The journal now has each action's restarts.

Test: `each_restart_of_a_rolling_action_is_counted`.

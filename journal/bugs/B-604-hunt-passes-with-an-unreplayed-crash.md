# B-604 A hunt passed although a crash at speed had never been replayed

Status: fixed.

An independent test of the fleet found it. A run at speed showed a crash in the hunt's last seconds, and the hunt passed with `replays: 0`. The same draw crashed at true speed too.

The search closed with replays still waiting, and only an illegal history could hold up a pass. A lead was also never replayed if four others were being replayed when it showed, or if it was the 101st.

A pass needs three replays of each lead that is not known, and one of them must have passed. That first round goes on after the hunt's time, with its full load, so the hunt reaches the right verdict and not merely `invalid`.
A lead whose episodes the ledger has no room for is replayed as its whole run at true speed. A 101st lead rules out a pass.

Test: `a_crash_at_speed_is_dropped_only_once_its_replays_have_passed`.

Cost: a hunt with a late lead ends later by up to three runs of 20 s for each such lead. No replay begins more than 5 minutes after `--for`.

"""Proof that the audit can fail: a sound case is doctored, and the promise that it breaks must object."""

import copy
import math
import statistics
from dataclasses import replace

import faults
import record
import verdicts
from case import by_key
from groups import fields
from models import READS, those
from pairing import is_named
from witness import earliest, latest

FIRST_DRIVER = "stream-1"
CLOCK_ERROR_NS = 2_000_000
EARLY_NS = 500_000_000


def middle(ops):
    return sorted(ops, key=lambda op: op["start"])[len(ops) // 2]


def a_write(case, outcome="ok"):
    return middle([op for op in case.ops if is_write(op) and op["outcome"] == outcome])


def is_write(op):
    return is_named(op) and (op["f"] != "cas" or "args" in op)


def reads(case):
    return [op for op in case.ops if op["f"] in READS and op["outcome"] == "ok" and not is_named(op)]


def the_last_read(case):
    return max(reads(case), key=lambda op: op["start"])


def forget(case, is_forgotten):
    for life in case.lives:
        life.requests = [request for request in life.requests if not is_forgotten(request)]
    vars(case).pop("requests", None)


def drop_a_write(case):
    case.ops.remove(a_write(case))


def drop_a_read(case):
    case.ops.remove(the_last_read(case))


def change_a_read(case):
    middle(reads(case))["reply" if case.is_of_groups else "value"] = 1


def delay_a_read(case):
    """By 50 ms, unless the writes that time the read leave a wider margin."""
    op = the_last_read(case)
    offsets = [each.around(op["start"]) for each in case.pairing.offsets.values()]
    delay = max(50_000_000, 2 * op.get("skew_ns", 0) + max(most - least for least, most in offsets))
    op.update(start=op["end"] + delay, end=op["end"] + delay + 10_000_000)
    vars(case).pop("pairing")


def change_an_argument(case):
    op = a_write(case)
    op["args"] = op["args"] | {"token": 1}


def change_a_revision(case):
    middle(reads(case))["store_revision"] += 1


def name_another_replica(case):
    middle([op for op in reads(case) if "replica" in op])["replica"] += 1


def join_the_sessions(case):
    for op in case.ops:
        op.update(worker=0, session=0)


def find_a_failed_write(case):
    """A refusal in the capture shows a value that nothing else does."""
    life, refusal = next((life, it) for life in case.lives for it in life.requests if fields(it["reply"], "found"))
    forged = refusal | {"reply": {"found": a_write(case, "failed")["value"]}}
    life.requests = [forged if it is refusal else it for it in life.requests]


def fail_the_last_release(case):
    max(those(case.ops, "release"), key=lambda op: op["start"])["outcome"] = "failed"


def overstate_a_slow_disk(case):
    next(fault for fault in case.result["faults"] if fault["kind"] == "slow-disk")["description"] += " 1s"


def claim_a_disk_error_early(case):
    next(fault for fault in case.result["faults"] if fault["kind"] == "disk-error")["window"]["from"] -= 10**9


def name_another_member(case):
    action = next(fault for fault in case.result["faults"] if fault["kind"] == "action")
    action["nodes"] = ["n1" if action["nodes"] != ["n1"] else "n2"]


def acknowledge_a_failure(case):
    op = a_write(case, "failed")
    op.update(outcome="ok", end=op["start"])


def fail_a_success(case):
    a_write(case)["outcome"] = "failed"


def move_a_write_to_another_key(case):
    a_write(case)["key"] = "elsewhere"


def leave_a_clock_out(case, driver):
    """By 2 ms, or by the least doubling of that which gives a false order. A busy machine has wider intervals."""
    errors = (CLOCK_ERROR_NS << doublings for doublings in range(8))
    error = next((it for it in errors if would_misorder(case, driver, it)), CLOCK_ERROR_NS)
    vars(case).pop("pairing")
    for op in case.ops:
        if op["host"] == driver and op["outcome"] == "ok":
            op.update(start=op["start"] + error, end=op["end"] + error)


def leave_the_first_drivers_clock_out(case):
    leave_a_clock_out(case, FIRST_DRIVER)


def leave_the_busiest_drivers_clock_out(case):
    leave_a_clock_out(case, statistics.mode(op["host"] for op in case.ops if op["outcome"] == "ok"))


def would_misorder(case, driver, error: int = CLOCK_ERROR_NS) -> bool:
    """Whether that driver's forged clock orders some write after one that it overlapped. It orders none if the driver
    was killed while its intervals were still wider than the error."""
    acknowledged = [(op, request) for op, request in case.pairing.named if op and op["outcome"] == "ok"]
    own = [(earliest(op) + error, request) for op, request in acknowledged if op["host"] == driver]
    others = [(latest(op), request) for op, request in acknowledged if op["host"] != driver]
    # In the order of the forged times, with the latest reply so far on each machine. A start comes before an equal end.
    events = [(start, False, request) for start, request in own] + [(end, True, request) for end, request in others]
    replied = {}
    for _, is_end, request in sorted(events, key=lambda event: event[:2]):
        so_far = replied.get(request["machine"], -math.inf)
        if is_end:
            replied[request["machine"]] = max(so_far, request["end"] or math.inf)
        elif so_far > request["start"]:
            return True
    return False


def shorten_an_interval(case):
    op = a_write(case)
    op.update(end=op["start"], skew_ns=1)  # 0 would mean a home key


def claim_a_fault_early(case):
    """The first pause, or crash point, of which that is false. It is true if an earlier fault had stopped the nodes,
    or if the probe that begins the window was slow."""

    def is_true(fault):
        claimed = {"window": fault["window"] | {"from": fault["window"]["from"] - EARLY_NS}}
        spans = [span for name in fault["nodes"] for span in faults.windows(case, claimed, name)]
        return not any(first < time < last for life, first, last in spans for time in life.spoke)

    kinds = {"crash-point" if case.scenario.plan == "disks" else "pause"}
    candidates = [*faults.injected(case, kinds), *faults.injected(case, {"kill", "power-loss"})]
    candidates = [it for it in candidates if it in faults.confirmed(case)]
    min(candidates, key=is_true)["window"]["from"] -= EARLY_NS


def silence_a_node_during_a_client_cut(case):
    """As if the cut had stopped the store too. Neither a kill of the others nor an idle crash point excuses that."""
    cut = max((it for it in case.result["faults"] if it["kind"] == "client-cut"), key=faults.length)
    idle, others = cut | {"confirmed": False}, sorted({life.name for life in case.lives} - {cut["nodes"][0]})
    excuses = [idle | {"kind": "kill", "nodes": others}, idle | {"kind": "crash-point"}]
    case.result.update(faults=[cut], faults_not_reached=excuses)
    for life, first, last in faults.windows(case, cut, cut["nodes"][0], 0):
        life.spoke = [time for time in life.spoke if not first <= time <= last]
        life.readings = [reading for reading in life.readings if not first <= reading[1] <= last]


def invent_a_crash(case):
    case.result["store_failures"].append({"kind": "crash", "nodes": ["n1"]})


def invent_a_failure_to_recover(case):
    """Of the busiest key."""
    writes = sorted(those(case.ops, "write"), key=lambda op: op["start"])
    key = max(by_key(writes).items(), key=lambda it: len(it[1]))[0]
    during = {"from": writes[0]["start"], "until": writes[-1]["start"]}
    failure = {"kind": "no-recovery", "nodes": [], "during": during, "evidence": f"no write of {key} succeeded"}
    case.result["store_failures"].append(failure)


def failures_to_recover(case):
    return [it for it in case.result["store_failures"] if it["kind"] == "no-recovery"]


def blame_another_bug_for_the_failure_to_recover(case):
    case.scenario = replace(case.scenario, may_stop_writing=False)


def halve_the_wait_for_a_recovery(case):
    during = failures_to_recover(case)[0]["during"]
    during["from"] = during["until"] - case.scenario.recovery_limit_ns() // 2


def stop_asking_in_the_wait_for_a_recovery(case):
    """As if the tester had sent nothing in the second half of the store's limit."""
    during = failures_to_recover(case)[0]["during"]
    late = {"window": during | {"from": during["from"] + case.scenario.recovery_limit_ns() // 2}}
    for name in {life.name for life in case.lives}:
        for life, first, last in list(faults.windows(case, late, name, 0)):
            life.requests = [it for it in life.requests if not first < it["start"] < last]


def swap_two_writes_of_a_home_key(case):
    at_home = by_key(op for op in those(case.ops, "write") if not op["skew_ns"])
    first, *_, last = sorted(max(at_home.values(), key=len), key=lambda op: op["start"])
    for end in ("start", "end"):
        first[end], last[end] = last[end], first[end]


def pad_a_witness(case):
    violation = case.result["violations"][0]
    spare = (op for op in case.ops if op["key"] == violation["key"] and op not in violation["witness"])
    violation["witness"].append(next(op for op in spare if is_write(op)))


def trim_a_witness(case):
    del case.result["violations"][0]["witness"][0]


def cut_a_witness_to_one_operation(case):
    del case.result["violations"][0]["witness"][1:]


def change_a_witness(case):
    case.result["violations"][0]["witness"][0]["start"] += 1


def call_it_a_pass(case):
    case.result.update(verdict="pass", violations=[])


def invent_a_violation(case):
    case.result["violations"].append({"key": "k100" if case.model == "register" else a_write(case)["key"]})


def forget_the_final_reads(case):
    """Of one key at one node."""
    forget(case, lambda request: (request["f"], request["key"], request["node"]) == ("read", "k0", "n1"))


def forget_most_of_the_load(case):
    forget(case, lambda request: request["start"] // 10**9 % 3)


def forget_the_early_reads(case):
    half = middle(case.requests)["start"]
    forget(case, lambda request: request["f"] in READS and request["start"] < half)


def end_the_drain_early(case):
    """FIFO queues lose their empty answers. The others keep those of the first sweep."""
    last = max(request["start"] for request in case.requests if request["f"] == "dequeue")
    since = last - verdicts.REDELIVERY_NS if case.model == "at-least-once-queue" else 0
    forget(case, lambda request: request.get("value") is None and request["start"] > since)


def forget_a_delivery(case):
    value = middle([request for request in case.requests if request.get("acknowledged")])["value"]
    case.ops = [op for op in case.ops if op["f"] != "dequeue" or op.get("value") != value]


def a_jump(case):
    return max((fault for fault in case.result["faults"] if fault["kind"] == "clock-jump"), key=faults.length)


def measured_jumps(case):
    """Those in which a node told the time. One that is killed again and again does not."""

    def was_read(jump):
        spans = [span for name in jump["nodes"] for span in faults.windows(case, jump, name)]
        return any(first < start and end < last for life, first, last in spans for start, end, _ in life.readings)

    return [fault for fault in case.result["faults"] if fault["kind"] == "clock-jump" and was_read(fault)]


def overstate_a_jump(case):
    max(measured_jumps(case), key=faults.length)["description"] += " 300ms"


def misplace_a_jump(case):
    """On every node, or on all but one if that is where it was."""
    jump, everywhere = a_jump(case), sorted({life.name for life in case.lives})
    jump["nodes"] = everywhere[1:] if sorted(jump["nodes"]) == everywhere else everywhere


def forgeries_of(case):
    """Each with the promise that it breaks."""
    if case.violated:
        cuts = [cut_a_witness_to_one_operation] if case.is_of_groups else [pad_a_witness, trim_a_witness]
        yield from ((forge, verdicts.witnesses_hold) for forge in [change_a_witness, *cuts])
        yield call_it_a_pass, verdicts.verdicts_fit_the_wire
        yield call_it_a_pass, verdicts.verdicts_fit_the_record
        yield call_it_a_pass, verdicts.result_is_borne_out
        if case.model == "register":
            yield invent_a_failure_to_recover, faults.crashes_are_named
        if failures_to_recover(case):
            yield blame_another_bug_for_the_failure_to_recover, faults.crashes_are_named
            yield halve_the_wait_for_a_recovery, faults.crashes_are_named
            yield stop_asking_in_the_wait_for_a_recovery, faults.crashes_are_named
    if not case.passed:
        return
    yield drop_a_write, record.requests_are_recorded
    yield drop_a_read, record.requests_are_recorded
    yield drop_a_write, record.losses_are_owned_up_to
    yield drop_a_read, record.counts_are_true
    yield change_a_read, record.oks_were_answered
    yield delay_a_read, record.oks_were_answered
    if case.model == "lock":  # Only a grant's reply names it.
        yield fail_the_last_release, record.requests_are_recorded
    else:
        yield acknowledge_a_failure, record.oks_were_answered
    yield fail_a_success, record.failures_had_no_effect
    yield move_a_write_to_another_key, record.nothing_is_sent_twice
    if would_misorder(case, FIRST_DRIVER):
        yield leave_the_first_drivers_clock_out, record.order_is_real
    yield leave_the_busiest_drivers_clock_out, record.order_is_real
    yield shorten_an_interval, record.intervals_hold_the_truth
    yield claim_a_fault_early, faults.faults_showed
    if any(it["kind"] == "client-cut" and faults.length(it) > faults.SETTLING_NS for it in case.result["faults"]):
        yield silence_a_node_during_a_client_cut, faults.faults_showed
    yield forget_the_early_reads, faults.store_came_back
    yield invent_a_violation, verdicts.verdicts_fit_the_wire
    yield forget_most_of_the_load, verdicts.store_was_kept_busy
    yield invent_a_crash, faults.crashes_are_named
    if case.has_home_keys:
        yield swap_two_writes_of_a_home_key, record.order_is_real_on_home_keys
    if case.is_of_queues:
        yield end_the_drain_early, verdicts.queues_were_drained
    elif case.is_of_groups:
        yield change_an_argument, record.nothing_is_sent_twice
    else:
        yield forget_the_final_reads, verdicts.written_keys_were_read
    if case.model == "log":
        yield name_another_replica, record.oks_were_answered
    if case.model == "weak-reads":
        yield join_the_sessions, record.sessions_are_connections
        yield find_a_failed_write, record.failures_had_no_effect
    if "revisions" in case.scenario.variables:
        yield change_a_revision, record.oks_were_answered
    if case.scenario.plan == "disks":
        yield overstate_a_slow_disk, faults.disks_failed
        yield claim_a_disk_error_early, faults.disks_failed
    if "kinds=action" in case.scenario.variables:
        yield name_another_member, faults.members_changed
    if case.model == "at-least-once-queue":
        yield forget_a_delivery, record.acknowledged_deliveries_are_recorded
    if case.scenario.plan == "redis":
        if measured_jumps(case) or case.scenario.name == "redis-jump":
            yield overstate_a_jump, faults.clocks_jumped
        yield misplace_a_jump, faults.clocks_jumped


def are_caught(case):
    """The audit itself objects to a doctored record"""
    forgeries, unnoticed = list(forgeries_of(case)), []
    for forge, promise in forgeries:
        ops, lives = list(map(dict, case.ops)), list(map(copy.copy, case.lives))
        forged = replace(case, result=copy.deepcopy(case.result), ops=ops, lives=lives)
        forge(forged)
        if not promise(forged)[1]:
            unnoticed.append(forge.__name__)
    return len(forgeries), unnoticed

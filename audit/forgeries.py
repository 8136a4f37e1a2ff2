"""Proof that the audit can fail: a sound case is doctored, and the promise that it breaks must object."""

import copy
from dataclasses import replace

import promises


def middle(case, f, outcome="ok"):
    ops = sorted(
        (op for op in case.ops if op["f"] == f and op["outcome"] == outcome), key=lambda op: op["start"]
    )
    return ops[len(ops) // 2]


def drop_a_write(case):
    case.ops.remove(middle(case, "write"))


def drop_a_read(case):
    last = max(
        (op for op in case.ops if op["f"] == "read" and op["outcome"] == "ok"), key=lambda op: op["start"]
    )
    case.ops.remove(last)


def change_a_read(case):
    middle(case, "read")["value"] = 1


def acknowledge_a_failure(case):
    op = middle(case, "write", "failed")
    op.update(outcome="ok", end=op["start"])


def fail_a_success(case):
    middle(case, "write")["outcome"] = "failed"


def move_a_write_to_another_key(case):
    middle(case, "write")["key"] = "elsewhere"


def leave_a_clock_two_milliseconds_out(case):
    for op in case.ops:
        if op["host"] == "stream-1" and op["outcome"] == "ok":
            op.update(start=op["start"] + 2_000_000, end=op["end"] + 2_000_000)


def shorten_an_interval(case):
    op = middle(case, "write")
    op.update(end=op["start"], skew_ns=0)


def claim_a_fault_early(case):
    window = next(fault for fault in case.result["faults"] if fault["kind"] == "pause")["window"]
    window["from"] -= 500_000_000


def pad_a_witness(case):
    violation = case.result["violations"][0]
    spare = (op for op in case.ops if op["key"] == violation["key"] and op not in violation["witness"])
    violation["witness"].append(next(op for op in spare if op["f"] == "write"))


def trim_a_witness(case):
    del case.result["violations"][0]["witness"][0]


def call_it_a_pass(case):
    case.result.update(verdict="pass", violations=[])


def invent_a_violation(case):
    case.result["violations"].append({"key": "k100"})


def forget_the_final_reads(case):
    for node in case.nodes.values():
        node.requests = [
            request for request in node.requests if (request["f"], request["key"]) != ("read", "k0")
        ]


#: By the verdict of the case that they are made from.
ALL = {
    "pass": [
        (drop_a_write, promises.requests_are_recorded),
        (drop_a_read, promises.requests_are_recorded),
        (drop_a_write, promises.losses_are_owned_up_to),
        (drop_a_read, promises.counts_are_true),
        (change_a_read, promises.oks_were_answered),
        (acknowledge_a_failure, promises.oks_were_answered),
        (fail_a_success, promises.failures_had_no_effect),
        (move_a_write_to_another_key, promises.nothing_is_sent_twice),
        (leave_a_clock_two_milliseconds_out, promises.order_is_real),
        (shorten_an_interval, promises.intervals_hold_the_truth),
        (claim_a_fault_early, promises.faults_showed),
        (invent_a_violation, promises.verdicts_fit_the_wire),
        (forget_the_final_reads, promises.written_keys_were_read),
    ],
    "violation": [
        (pad_a_witness, promises.witnesses_hold),
        (trim_a_witness, promises.witnesses_hold),
        (call_it_a_pass, promises.verdicts_fit_the_wire),
        (call_it_a_pass, promises.verdicts_fit_the_record),
        (call_it_a_pass, promises.result_is_borne_out),
    ],
}


def are_caught(case):
    """The audit itself objects to a doctored record"""
    forgeries, unnoticed = ALL.get(case.result["verdict"], []), []
    for forge, promise in forgeries:
        nodes = {name: copy.copy(node) for name, node in case.nodes.items()}
        forged = replace(case, result=copy.deepcopy(case.result), ops=list(map(dict, case.ops)), nodes=nodes)
        forge(forged)
        if not promise(forged)[1]:
            unnoticed.append(forge.__name__)
    return len(forgeries), unnoticed

//! Validation of a plan, beyond what types can check.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use history::{GroupModel, Model, NodeId, weak_reads};
use humantime::format_duration;

use crate::adapter::Revisions;
use crate::fault_rules::{DELAYS_MS, MAX_CLOCK_RATE_PERCENT};
use crate::group_rules;
use crate::template::NODE_NAMES;
use crate::{
    Adapter, Anchor, Cue, Distribution, Event, ExpectedExit, Fault, FaultKind, Mix, Names, Occurrence, Plan,
    PlanError, Role, Script, Step, Tester, ValueSize, Waits,
};

pub(crate) const MAX_NODES: u16 = 1000;
/// A value names its worker in 20 bits, and the workers of a driver that is replaced get new numbers.
const MAX_WORKERS: u32 = 100_000;
const MAX_OF_A_ROLE: u32 = 1000;
const LONGEST: Duration = Duration::from_secs(30 * 24 * 3600);
/// No rule of a verdict limits idle time, so this bounds how much later than planned a run can end.
const LONGEST_IDLE: Duration = Duration::from_secs(3600);
const SHORTEST_FAULT: Duration = Step::SHORTEST;

pub(crate) type Checked = Result<(), PlanError>;

/// Returns an error at `field` unless `holds`. The message is formatted only if it is needed.
macro_rules! require {
    ($holds:expr, $field:expr, $($message:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err(PlanError::at($field, format!($($message)+)));
        }
    };
}
pub(crate) use require;

pub(crate) fn check(plan: &Plan) -> Checked {
    store(plan)?;
    crate::check::validate(plan)?;
    crate::engine::validate(plan)?;
    crate::network_rules::check(plan)?;
    adapter(plan)?;
    workload(plan)?;
    mix(plan)?;
    crate::shaping::validate(plan)?;
    tester(plan)?;
    durations(plan)?;
    drawn_faults(plan)?;
    for (index, each) in plan.faults.scripts.iter().enumerate() {
        script(plan, each, &format!("faults.scripts.{index}"))?;
    }
    watch_under_faults(plan)?;
    room_for_faults(plan)
}

fn store(plan: &Plan) -> Checked {
    let store = &plan.store;
    require!(store.port != 0, "store.port", "give the port on which a node serves clients");
    for (index, exit) in store.expected_exits.iter().enumerate() {
        let field = format!("store.expected_exits.{index}");
        require!(
            *exit != ExpectedExit::default(),
            field,
            "give a `code`, a `signal` or the faults that it comes `after`"
        );
        require!(
            exit.code.is_none() || exit.signal.is_none(),
            field,
            "give a `code` or a `signal`, not both"
        );
        let is_a_name = |name: &String| name.starts_with("SIG") && *name == name.to_uppercase();
        require!(
            exit.signal.as_ref().is_none_or(is_a_name),
            field + ".signal",
            "give a name like \"SIGABRT\""
        );
    }
    let most = Tester::MAX_KEEP_DISKS;
    require!(plan.tester.keep_disks <= most, "tester.keep_disks", "give at most \"{most}\"");
    require!((0.0..=1.0).contains(&store.min_success), "store.min_success", "give a share from 0 to 1");
    crate::objectives::check(plan)?;
    for name in NODE_NAMES {
        require!(!plan.vars.contains_key(name), format!("vars.{name}"), "`{name}` is built in; rename this");
    }
    require!(
        store.shipped().len() == store.ship.len(),
        "store.ship",
        "two of these share a name; rename one"
    );
    group_rules::check(plan)
}

fn adapter(plan: &Plan) -> Checked {
    let (adapter, load) = (&plan.store.adapter, &plan.workload);
    if let Adapter::Program { command, env, .. } = adapter {
        for (name, value) in env {
            require!(
                !name.is_empty() && !name.contains(['=', '\0']) && !value.contains('\0'),
                "store.adapter.env",
                "{name:?} can't be set: a name can't be empty or have `=`, and nothing can have a NUL"
            );
        }
        require!(!command.is_empty(), "store.adapter.command", "give the adapter's program");
    }
    let models = adapter.models();
    let names = || models.iter().map(|model| format!("\"{model}\"")).collect::<Vec<_>>().join(" or ");
    require!(
        models.contains(&load.model.name()),
        "workload.model",
        "this adapter can't do that; use {}",
        names()
    );
    require!(
        load.revisions != Some(true) || (plan.checks_revisions() && adapter.revisions() != Revisions::Never),
        "workload.revisions",
        "only the register model has revisions, and only with an adapter that returns them; leave this out"
    );
    if let (Adapter::Etcd { .. }, Some(GroupModel::Ttl(settings))) = (adapter, load.model.group()) {
        require!(
            settings.ttl.subsec_nanos() == 0,
            "workload.model",
            "etcd can't grant a lease of {:?}; give a `ttl` of whole seconds",
            settings.ttl
        );
    }
    if matches!(adapter, Adapter::NatsKv { .. } | Adapter::NatsStream {} | Adapter::NatsLog { .. }) {
        require!(
            crate::Topology::founding(&plan.store).serving(&plan.store).len() <= 5,
            "store.nodes",
            "this adapter keeps a replica on each node that serves, and NATS allows at most 5; use fewer nodes"
        );
    }
    if let (Adapter::NatsLog { .. }, Some(GroupModel::Log(log))) = (adapter, load.model.group()) {
        require!(
            !log.transactions && log.consumer_groups == 0,
            "workload.model",
            "this adapter has neither `transactions` nor `consumer_groups`; leave them out"
        );
    }
    if let Some(GroupModel::WeakReads(settings)) = load.model.group() {
        require!(
            settings.data == weak_reads::Data::Register || models.contains(&Model::Append.name()),
            "workload.model",
            "this adapter has no lists; use `data = \"register\"`"
        );
    }
    let least = adapter.least_redelivery();
    require!(
        load.redelivery >= least,
        "workload.redelivery",
        "this store can't offer a message again within a `redelivery` of {:?}; give {least:?} or more",
        load.redelivery
    );
    Ok(())
}

fn workload(plan: &Plan) -> Checked {
    let load = &plan.workload;
    require!((1..=MAX_WORKERS).contains(&load.workers), "workload.workers", "give 1 to {MAX_WORKERS}");
    require!((0.0..=1.0).contains(&load.min_rate), "workload.min_rate", "give a share from 0 to 1");
    require!((1..=10_000).contains(&load.list_length), "workload.list_length", "give from 1 to 10000");
    require!((1..1 << 40).contains(&load.keys), "workload.keys", "give from 1 key to a trillion");
    require!(
        !load.model.properties().needs_drain || load.keys <= 10_000,
        "workload.keys",
        "a drain asks every queue; give at most 10000"
    );
    require!(
        !matches!(load.model, Model::Group(GroupModel::Transaction(_))) || load.keys <= 100_000_000,
        "workload.keys",
        "a driver holds a slot for each key group; give at most 100000000"
    );
    require!(load.audit_queues < Some(1 << 40), "workload.audit_queues", "give at most a trillion");
    require!((0.0..=1.0).contains(&load.leader_share), "workload.leader_share", "give a share from 0 to 1");
    value_sizes(plan)?;
    for (field, length) in [("workload.timeout", load.timeout), ("workload.duration", load.duration)] {
        require!(!length.is_zero() && length <= LONGEST, field, "give more than 0 and at most 30 days");
    }
    if let Distribution::Zipf(exponent) = load.distribution {
        let usable = exponent > 0.0 && exponent <= 10.0;
        require!(usable, "workload.distribution", "give an exponent above 0 and up to 10, such as 0.99");
    }
    Ok(())
}

fn value_sizes(plan: &Plan) -> Checked {
    const FIELD: &str = "workload.value_size";
    const MAX_BYTES_IN_FLIGHT: u64 = 4 << 30;
    let (load, largest) = (&plan.workload, plan.workload.value_sizes().most);
    if largest <= ValueSize::LARGE {
        return Ok(());
    }
    require!(largest <= ValueSize::LARGEST, FIELD, "give at most \"64 MiB\"");
    require!(
        load.model != Model::Append && matches!(load.model.group(), None | Some(GroupModel::Eventual(_))),
        FIELD,
        "a reply of this model may hold many values; give at most \"1 MiB\", or use `register`, `eventual` or a queue"
    );
    let most = MAX_BYTES_IN_FLIGHT / largest * u64::from(plan.role_counts().drivers);
    require!(
        u64::from(load.workers) <= most,
        FIELD,
        "each worker may hold a value of this size; give smaller ones, or set workload.workers to at most {most}"
    );
    Ok(())
}

fn mix(plan: &Plan) -> Checked {
    let (allowed, writers): (&[&str], &[&str]) = match plan.workload.model {
        Model::Register => (&["read", "write", "cas", "delete"], &["write", "cas"]),
        Model::Append => (&["read", "append"], &["append"]),
        Model::FifoQueue | Model::AtLeastOnceQueue => (&["enqueue", "dequeue"], &["enqueue"]),
        Model::Group(model) => {
            require!(
                plan.workload.mix.is_none_or(|mix| mix == Mix::default()),
                "workload.mix",
                "this model has no mix; remove it"
            );
            let plan_error = model.validate().err();
            require!(plan_error.is_none(), "workload.model", "{}", plan_error.unwrap_or_default());
            if let Some(most) = model.max_clock_rate_percent()
                && plan.faults.planned_kinds().contains(&FaultKind::ClockRate)
            {
                require!(
                    u32::from(plan.store.tolerates.clock_rate_percent()) <= most,
                    "store.tolerates.clock_rate_percent",
                    "no store can meet the model's settings with so fast a clock; give at most {most}, or relax them"
                );
            }
            return Ok(());
        }
    };
    let weights = plan.workload.mix().weights();
    let chosen: Vec<&str> = weights.iter().filter(|(_, weight)| *weight > 0).map(|(name, _)| *name).collect();
    for name in &chosen {
        let field = format!("workload.mix.{name}");
        require!(allowed.contains(name), field, "this model has no {name}; use {}", allowed.join(", "));
    }
    let writes = chosen.iter().any(|name| writers.contains(name));
    require!(writes, "workload.mix", "nothing would be written; give a weight to {}", writers.join(" or "));
    Ok(())
}

fn tester(plan: &Plan) -> Checked {
    let (tester, roles) = (&plan.tester, plan.role_counts());
    for (role, count) in
        [("drivers", roles.drivers), ("recorders", roles.recorders), ("checkers", roles.checkers)]
    {
        let field = format!("tester.{role}");
        require!((1..=MAX_OF_A_ROLE).contains(&count), field, "give from 1 to {MAX_OF_A_ROLE} {role}");
    }
    let workers = plan.workload.workers;
    require!(roles.drivers <= workers, "tester.drivers", "each needs a worker; give at most {workers}");
    require!(tester.quorum >= 2, "tester.quorum", "the record must outlive any one recorder; give 2 or more");
    require!(tester.copies >= tester.quorum, "tester.copies", "give at least the quorum, {}", tester.quorum);
    let ahead = tester.record_ahead.unwrap_or_default();
    require!(ahead.as_millis() <= 250, "tester.record_ahead", "give at most 250ms");
    let copies = tester.copies;
    require!(roles.recorders >= copies, "tester.recorders", "give at least one for each copy, {copies}");
    require!(roles.machines >= copies, "tester.machines", "give at least one for each copy, {copies}");
    Ok(())
}

/// A longer duration could overflow when a role adds it to a time.
fn durations(plan: &Plan) -> Checked {
    let Plan { store, workload, faults, tester, .. } = plan;
    let retention =
        if let Model::Group(GroupModel::Log(log)) = workload.model { log.retention } else { None };
    for (field, duration) in [
        ("store.ready.start", store.ready.start),
        ("store.ready.heal", store.ready.heal),
        ("store.sync_latency", store.sync_latency.most),
        ("workload.model.retention", retention.unwrap_or_default()),
        ("workload.redelivery", workload.redelivery),
        ("faults.prior.election", faults.prior.election.unwrap_or_default()),
        ("tester.commit_interval", tester.commit_interval.unwrap_or_default()),
        ("tester.key_timeout", tester.key_timeout),
        ("tester.skew_limit", tester.skew_limit),
        ("tester.final_reads_timeout", tester.final_reads_timeout),
        ("tester.max_extension", tester.max_extension),
        ("tester.clock_error.offset", tester.clock_error.offset),
        ("tester.clock_error.delay", tester.clock_error.delay),
    ] {
        require!(duration <= LONGEST, field, "give at most 30 days");
    }
    Ok(())
}

fn drawn_faults(plan: &Plan) -> Checked {
    let faults = &plan.faults;
    require!((0.0..=1.0).contains(&faults.overlap), "faults.overlap", "give a chance from 0 to 1");
    if let Some(crash) = faults.first_start {
        let (store, field) = (&plan.store, "faults.first_start");
        require!(
            !store.first_to_start().is_empty(),
            field,
            "every node starts from saved disks, runs `init`, waits for another group or is exempt; remove this"
        );
        require!(
            crash == crate::CrashEffect::Kill
                || store.syncs
                    && !plan.saves_first_start()
                    && store.persistence.is_none_or(|it| it.needs_fuse()),
            field,
            "a power loss needs the FUSE disk, and a store that syncs its first start; give \"kill\""
        );
    }
    let is_a_part = faults.prior.part.is_none_or(|part| part.index < part.of);
    require!(is_a_part, "faults.prior.part", "give an `index` from 0, and below `of`");
    let no_shapes = faults.shapes.as_ref().is_some_and(Vec::is_empty);
    require!(!no_shapes, "faults.shapes", "give at least one shape, or leave this out");
    require!(faults.quiet.most <= LONGEST, "faults.quiet", "give at most 30 days");
    require!(faults.absence.unwrap_or_default() <= LONGEST, "faults.absence", "give at most 30 days");
    require!(faults.idle.unwrap_or_default() <= LONGEST_IDLE, "faults.idle", "give at most 1 h");
    for (index, &kind) in faults.kinds.iter().enumerate() {
        possible(plan, kind, format!("faults.kinds.{index}"))?;
        let tuned = faults.tune.get(&kind).is_some_and(|tuning| tuning.hold.is_some());
        let field = if tuned { format!("faults.tune.{kind}.hold") } else { "faults.hold".to_owned() };
        let hold = faults.hold_of(kind);
        let usable = hold.least >= SHORTEST_FAULT && hold.most <= LONGEST;
        require!(usable, field, "give from {SHORTEST_FAULT:?}, which a probe needs, to 30 days");
    }
    require!(
        plan.store.tolerates.clock_rate_percent() <= MAX_CLOCK_RATE_PERCENT,
        "store.tolerates.clock_rate_percent",
        "give at most {MAX_CLOCK_RATE_PERCENT}"
    );
    for (&kind, tuning) in &faults.tune {
        let field = |name: &str| format!("faults.tune.{kind}.{name}");
        let no_targets = tuning.targets.as_ref().is_some_and(Vec::is_empty);
        require!(!no_targets, field("targets"), "give at least one target, or leave this out");
        if let Some(by) = tuning.by {
            let sized = kind.moves_clock()
                || matches!(kind, FaultKind::Delay | FaultKind::SlowDisk | FaultKind::ThreadStall);
            require!(
                sized,
                field("by"),
                "only clock jumps and strobes, delays, slow disks and stalls have a size; remove this"
            );
            require!(
                kind != FaultKind::ThreadStall || by.most <= crate::fault::LONGEST_STALL,
                field("by"),
                "give at most 1m"
            );
            if kind == FaultKind::Delay {
                let usable = [by.least, by.most].iter().all(|by| DELAYS_MS.contains(&by.as_millis()));
                require!(usable, field("by"), "give 1ms to 2s");
            }
            require!(
                by.least.as_millis() >= 1 && by.most <= LONGEST,
                field("by"),
                "give from 1ms to 30 days"
            );
        }
    }
    Ok(())
}

fn possible(plan: &Plan, kind: FaultKind, field: String) -> Checked {
    plan.store
        .objection_to(kind)
        .map_or(Ok(()), |why| Err(PlanError::at(field, format!("{why}, or remove this"))))
}

fn script(plan: &Plan, script: &Script, field: &str) -> Checked {
    require!(!script.steps.is_empty(), format!("{field}.steps"), "give at least one step");
    require!(script.start.unwrap_or_default() <= LONGEST, format!("{field}.start"), "give at most 30 days");
    let is_known = |name: &String| plan.store.groups.iter().any(|group| group.name == *name);
    require!(
        script.group.as_ref().is_none_or(is_known),
        format!("{field}.group"),
        "name one of store.groups"
    );
    let mut outcomes =
        example_bindings(plan, script, field)?.map(|binding| bound_script(plan, script, &binding, field));
    let first = outcomes.next().expect("a store has a node");
    // The nemesis gives up a step whose current leader turns out not to fit.
    first.or_else(|error| outcomes.find(Result::is_ok).unwrap_or(Err(error)))
}

fn bound_script(plan: &Plan, script: &Script, binding: &BTreeMap<String, NodeId>, field: &str) -> Checked {
    for (name, event) in &script.events {
        self::event(plan, script, event, binding, &format!("{field}.events.{name}"))?;
    }
    let mut damaged = BTreeSet::<NodeId>::new();
    for index in 0..script.steps.len() {
        let field = format!("{field}.steps.{index}");
        let fault = step(plan, script, index, binding, &field)?;
        if plan.store.is_damaged_by_fault(&fault) {
            damaged.extend(fault.groups().into_iter().flatten());
        }
        let tolerated = plan.store.max_victims(FaultKind::Wipe);
        require!(
            damaged.len() <= tolerated.into(),
            field,
            "this script damages {} disks and the store tolerates {tolerated}; damage fewer",
            damaged.len()
        );
    }
    Ok(())
}

fn event(
    plan: &Plan,
    script: &Script,
    event: &Event,
    binding: &BTreeMap<String, NodeId>,
    field: &str,
) -> Checked {
    cue(script, &event.from, format!("{field}.from"))?;
    event.deadline.iter().try_for_each(|deadline| cue(script, deadline, format!("{field}.deadline")))?;
    require!(event.within <= LONGEST, format!("{field}.within"), "give at most 30 days");
    if event.on == Occurrence::Idle {
        require!(event.within <= LONGEST_IDLE, format!("{field}.within"), "give at most 1 h");
        require!(
            event.deadline.is_none(),
            format!("{field}.deadline"),
            "only `within` ends an idle stretch; remove this"
        );
    }
    if let Occurrence::Node { matches, nth, .. } = &event.on {
        require!(
            !matches.is_empty() && *nth > 0,
            format!("{field}.on"),
            "give a pattern, and an `nth` from 1"
        );
    }
    let Some(names) = event.on.nodes() else { return Ok(()) };
    example_victims(plan, script, &Fault::Kill(names.clone()), &event.from, binding, field).map(drop)
}

/// One way to bind a `fault` that begins `at` this cue. Each party to an event is a node that the fault does not
/// otherwise name, while there are any.
fn example_victims(
    plan: &Plan,
    script: &Script,
    fault: &Fault<Names>,
    at: &Cue,
    binding: &BTreeMap<String, NodeId>,
    field: &str,
) -> Result<Fault<BTreeSet<NodeId>>, PlanError> {
    let nodes = plan.store.nodes;
    let names: BTreeSet<&String> = fault.groups().into_iter().flat_map(|names| &names.0).collect();
    let is_named = |node| {
        names.iter().any(|name| binding.get(*name).copied().or(Names::node(name, nodes)) == Some(node))
    };
    let mut free = plan.store.node_ids().filter(|node| !is_named(*node));
    let mut with_parties = binding.clone();
    for &name in &names {
        let Some((event, party)) = script.party(name) else {
            victim(plan, script, name, field)?;
            continue;
        };
        require!(
            script.time_since(&Anchor::Event(event.to_owned()), at, Waits::Shortest).is_some(),
            field,
            "`{name}` is not yet known at `{at}`; count that time from `{event}`"
        );
        // The rules on an action's nodes count them, and only this party is sure to be one node.
        require!(
            fault.kind() != FaultKind::Action || party == crate::Party::Node,
            field,
            "an action can't fall on `{name}`; use a role, or `{event}.node`"
        );
        with_parties.insert(name.clone(), free.next().unwrap_or(NodeId(0)));
    }
    Ok(fault.bind(&with_parties, nodes))
}

fn cue(script: &Script, cue: &Cue, field: String) -> Checked {
    let Some(time) = script.time_of(cue, Waits::Longest) else {
        let problem = format!(
            "`{cue}` would never come; name an event or a step of this script that does not wait for it"
        );
        return Err(PlanError::at(field, problem));
    };
    require!(time <= LONGEST, field, "give a time within 30 days");
    Ok(())
}

/// Ways to bind the script's roles. The fixed ones have a node each, and which makes no difference. A current leader may be
/// any node, and the next one the same node or another.
fn example_bindings(
    plan: &Plan,
    script: &Script,
    field: &str,
) -> Result<impl Iterator<Item = BTreeMap<String, NodeId>>, PlanError> {
    let nodes = plan.store.nodes;
    let field = format!("{field}.roles");
    let count = |role: Role| script.roles.values().filter(|each| **each == role).count();
    require!(
        script.fixed_roles().count() <= nodes.into(),
        field,
        "each role needs a node; give at most {nodes}"
    );
    require!(count(Role::Leader) <= 1, field, "only one node leads; make the others followers");
    require!(count(Role::Follower) < nodes.into(), field, "one node leads; give fewer followers");
    for name in script.roles.keys() {
        let taken = [Names::ALL, Names::REST].contains(&name.as_str()) || Names::node(name, nodes).is_some();
        require!(!taken, format!("{field}.{name}"), "`{name}` already has a meaning; rename this role");
    }
    let fixed: BTreeMap<_, _> =
        script.fixed_roles().map(|(name, _)| name.clone()).zip(script.candidates(&plan.store)).collect();
    let firsts = 0..if fixed.len() < script.roles.len() { usize::from(nodes) } else { 1 };
    Ok(firsts.flat_map(|first| [(first, 0), (first, 1)]).map(move |(first, stride)| {
        let leaders = (0..).map(|nth| NodeId(((first + nth * stride) % usize::from(nodes)) as u16));
        let late = script.roles.keys().filter(|name| !fixed.contains_key(*name)).cloned().zip(leaders);
        late.chain(fixed.clone()).collect()
    }))
}

fn step(
    plan: &Plan,
    script: &Script,
    index: usize,
    binding: &BTreeMap<String, NodeId>,
    field: &str,
) -> Result<Fault<BTreeSet<NodeId>>, PlanError> {
    let (step, nodes) = (&script.steps[index], plan.store.nodes);
    let kind = step.fault.kind();
    possible(plan, kind, field.to_owned())?;
    require!(step.within.unwrap_or_default() <= LONGEST, format!("{field}.within"), "give at most 30 days");
    if let Fault::ClockStrobe { period: duration, .. }
    | Fault::SlowDisk { by: duration, .. }
    | Fault::ConnectionReset { every: duration, .. } = step.fault
    {
        require!(duration <= LONGEST, field, "give this {kind} a duration of at most 30 days");
    }
    cue(script, &step.at, format!("{field}.at"))?;
    cue(script, &step.until, format!("{field}.until"))?;
    step.deadline.iter().try_for_each(|deadline| cue(script, deadline, format!("{field}.deadline")))?;
    let is_named_twice =
        step.name.as_deref().and_then(|name| script.step_named(name)).is_some_and(|(first, _)| first < index);
    require!(!is_named_twice, format!("{field}.name"), "an earlier step has this name; give another");
    let mut names = step.fault.groups().into_iter().flat_map(|names| &names.0);
    require!(
        kind.can_follow_the_leader()
            || names.all(|name| script.roles.get(name) != Some(&Role::CurrentLeader)),
        field,
        "a {kind} can't fall on a current leader; use the role `leader`"
    );
    require!(
        step.fixed_length().is_none_or(|length| length >= SHORTEST_FAULT),
        format!("{field}.until"),
        "give a time at least {SHORTEST_FAULT:?} after `at`, which a probe needs"
    );
    require!(
        !script.waits_for(step, step),
        format!("{field}.at"),
        "`{}` would never come; name an event or a step of this script that does not wait for this one",
        step.at
    );
    // A step of an optional script is then held for as short a time as can be, and no other step waits for its overlap.
    require!(
        script.optional || !script.is_reversed(step),
        format!("{field}.until"),
        "`{}` comes no later than `at`; give a later time, or count it from the step's own start",
        step.until
    );
    let fault = example_victims(plan, script, &step.fault, &step.at, binding, field)?;
    require!(
        !fault.groups().iter().any(|group| group.is_empty()),
        field,
        "no node is left for `rest`; name one"
    );
    let tolerated = plan.store.max_victims(kind);
    require!(
        !kind.needs_fuse() || fault.groups().iter().all(|group| group.len() <= tolerated.into()),
        field,
        "store.tolerates allows a {kind} on {tolerated} nodes at once; name fewer"
    );
    if let Fault::Action { name, nodes } = &fault {
        let is_whole = name != crate::RESTORE || nodes.len() == usize::from(plan.store.nodes);
        require!(is_whole, field, "a restore replaces the whole cluster's data; write `nodes = \"all\"`");
        let names = plan.store.action_names();
        require!(
            names.contains(name),
            field,
            "declare \"{name}\" under [store.actions], or use one of {names:?}"
        );
    }
    if let Fault::ClockRate { percent, .. } = fault {
        let limit = plan.store.tolerates.clock_rate_percent();
        require!(
            percent.unsigned_abs() <= limit.into(),
            field,
            "store.tolerates.clock_rate_percent allows {limit}% either way; raise that"
        );
    }
    if let Some(remedy) = fault.why_unconfirmable() {
        return Err(PlanError::at(field, format!("this {kind} can't be confirmed; {remedy}")));
    }
    for earlier in
        script.steps[..index].iter().filter(|earlier| !script.optional && earlier.certainly_overlaps(step))
    {
        require!(
            !fault.clashes_with(&earlier.fault.bind(binding, nodes)),
            field,
            "this {kind} and an earlier {} would hide each other from their probes; \
             give them different times or nodes",
            earlier.fault.kind()
        );
    }
    Ok(fault)
}

fn victim(plan: &Plan, script: &Script, name: &str, field: &str) -> Checked {
    let nodes = plan.store.nodes;
    let node = Names::node(name, nodes);
    let known =
        node.is_some() || script.roles.contains_key(name) || [Names::ALL, Names::REST].contains(&name);
    require!(known, field, "`{name}` names nothing; use a role of this script, n1 to n{nodes}, all or rest");
    let or_a_group = match plan.store.groups.len() {
        0 | 1 => "",
        _ => ", or set the script's `group` to another group, which has a node for each role",
    };
    require!(
        node.is_none_or(|node| !script.candidates(&plan.store).contains(&node)),
        field,
        "a role might be bound to {name}; give it a role too{or_a_group}"
    );
    Ok(())
}

/// A pass of `watch` needs an event from a poll that began while a fault was in force. A plan with scripts
/// is let through, since it may be a shrunk one or a run's schedule, which need only repeat a violation.
fn watch_under_faults(plan: &Plan) -> Checked {
    let kinds = plan.faults.planned_kinds();
    let leaves_a_process = |kind: &FaultKind| !kind.stops_node() || *kind == FaultKind::Pause;
    require!(
        !matches!(plan.workload.model.group(), Some(GroupModel::Watch(_)))
            || plan.store.nodes > 1
            || !plan.faults.scripts.is_empty()
            || kinds.is_empty()
            || kinds.iter().any(leaves_a_process),
        "workload.model",
        "a watch must deliver an event during a fault, and each planned fault leaves the only node dead; \
         add a fault such as `pause`, or more nodes"
    );
    Ok(())
}

fn room_for_faults(plan: &Plan) -> Checked {
    let (needed, given) = (plan.faults.least_duration(), plan.workload.duration);
    require!(
        plan.faults.planned_kinds().is_empty() || plan.faults.kinds.is_all() || needed <= given,
        "workload.duration",
        "{} is too short for every planned fault to occur; run for {} or more, plan fewer faults, \
         or shorten `hold` and `quiet` under [faults]",
        format_duration(given),
        format_duration(needed)
    );
    Ok(())
}

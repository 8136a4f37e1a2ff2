//! A model of the store under test: what each fault does to a node, and what a probe then sees.

use std::collections::BTreeSet;

use agent::SurvivingState;
use history::Time;
use plan::FaultKind;
use results::Evidence;
use sandbox::{
    Action, Circumstance, Clock, Condition, DiskFaultKind, Exit, ExitStatus, Reaction, Rule, State, Status,
};

/// What a fault leaves on a node until it is healed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    Stopped,
    Paused,
    Starved,
    WrongClock,
    WrongClockRate,
    NetworkRules,
    Resets,
    FaultyDisk,
    ArmedTrigger,
}

impl Effect {
    pub fn of_fault(kind: FaultKind) -> Effect {
        use FaultKind::*;
        match kind {
            Kill | PowerLoss | Wipe | BitFlip | Truncate | LostWrite | CrashPoint => Effect::Stopped,
            CpuStarvation => Effect::Starved,
            Pause => Effect::Paused,
            ClockJump | ClockStrobe => Effect::WrongClock,
            ClockRate => Effect::WrongClockRate,
            Partition | ClientCut | PacketLoss | Delay | LinkHold | HalfOpen => Effect::NetworkRules,
            ConnectionReset => Effect::Resets,
            SlowDisk | DiskError | DiskFull => Effect::FaultyDisk,
            Action => unreachable!("the simulated plans declare no actions"),
            ThreadStall => unreachable!("these plans are for the real engine"),
        }
    }

    pub fn injected_by(action: &Action) -> Option<Effect> {
        Some(match action {
            Action::Kill | Action::PowerLoss { .. } | Action::Wipe => Effect::Stopped,
            Action::Pause => Effect::Paused,
            Action::SetCpuShare { percent: ..100 } => Effect::Starved,
            Action::SetClock(clock) if *clock != Clock::True => Effect::WrongClock,
            Action::SetClockRate { percent } if *percent != 0 => Effect::WrongClockRate,
            Action::ResetConnections(_) => Effect::Resets,
            Action::InjectDiskFault(_) => Effect::FaultyDisk,
            Action::Arm { trigger, .. } if trigger.reaction != Reaction::Report => Effect::ArmedTrigger,
            _ => return None,
        })
    }

    pub fn probed_by(condition: Condition) -> Option<Effect> {
        Some(match condition {
            Condition::Running | Condition::FullDiskUnnoticed | Condition::ThreadStalled => return None,
            Condition::Hold { .. } => Effect::NetworkRules,
            Condition::Dead => Effect::Stopped,
            Condition::CpuStarved => Effect::Starved,
            Condition::Paused => Effect::Paused,
            Condition::Clock(_) => Effect::WrongClock,
            Condition::ClockRate { .. } => Effect::WrongClockRate,
            Condition::ConnectionsReset => Effect::Resets,
            Condition::DiskFaultMet(_) => Effect::FaultyDisk,
        })
    }
}

pub struct Node {
    pub surviving: SurvivingState,
    pub state: State,
    /// When the store crashed by itself.
    pub crashes: Vec<Time>,
    /// When its host killed it.
    host_kills: Vec<Time>,
    clock: Clock,
    clock_rate: i32,
    is_resetting: bool,
    was_reset: bool,
    is_starved: bool,
    /// The id of each trigger, and whether it stops the store.
    armed: Vec<(u64, bool)>,
    fired: BTreeSet<u64>,
    disk_faults: BTreeSet<DiskFaultKind>,
    disk_faults_met: BTreeSet<DiskFaultKind>,
}

impl Node {
    pub fn new(surviving: SurvivingState) -> Node {
        let (crashes, clock_rate, is_resetting, was_reset, armed, fired, disk_faults, disk_faults_met) =
            Default::default();
        let (state, clock) = (State::Stopped, Clock::True);
        Node {
            surviving,
            state,
            crashes,
            host_kills: Vec::new(),
            clock,
            clock_rate,
            is_resetting,
            was_reset,
            is_starved: false,
            armed,
            fired,
            disk_faults,
            disk_faults_met,
        }
    }

    pub fn exists(&self) -> bool {
        self.surviving == SurvivingState::Node
    }

    pub fn is_running(&self) -> bool {
        self.state == State::Running
    }

    pub fn has_fired(&self, trigger: u64) -> bool {
        self.fired.contains(&trigger)
    }

    /// `rules` are those of the node's machine.
    pub fn effects(&self, rules: &[Rule]) -> BTreeSet<Effect> {
        let effects = [
            (Effect::Stopped, self.state == State::Stopped && self.exists()),
            (Effect::Paused, self.state == State::Paused),
            (Effect::WrongClock, self.clock != Clock::True),
            (Effect::WrongClockRate, self.clock_rate != 0),
            (Effect::NetworkRules, !rules.is_empty()),
            (Effect::Starved, self.is_starved),
            (Effect::Resets, self.is_resetting),
            (Effect::FaultyDisk, !self.disk_faults.is_empty()),
            (Effect::ArmedTrigger, self.armed.iter().any(|(_, stops)| *stops)),
        ];
        effects.into_iter().filter_map(|(effect, is_present)| is_present.then_some(effect)).collect()
    }

    /// A running store uses its disk and its connections, and so meets the faults that wait for that.
    pub fn serve_request(&mut self) {
        if !self.is_running() {
            return;
        }
        self.disk_faults_met.extend(&self.disk_faults);
        self.was_reset |= self.is_resetting;
        for (trigger, stops) in std::mem::take(&mut self.armed) {
            self.fired.insert(trigger);
            if stops {
                self.state = State::Stopped;
            }
        }
    }

    /// Acknowledges an injection without carrying it out. No earlier fault may then be mistaken for this one.
    pub fn ignore(&mut self, action: &Action) -> Evidence {
        match action {
            Action::ResetConnections(_) => self.was_reset = false,
            Action::InjectDiskFault(fault) => drop(self.disk_faults_met.remove(&fault.kind())),
            // The real agent answers these with a probe.
            Action::SetClock(_) | Action::SetClockRate { .. } | Action::SetCpuShare { .. } => {
                return evidence(false);
            }
            _ => {}
        }
        evidence(true)
    }

    pub fn crash(&mut self, now: Time) {
        self.state = State::Exited("SIGSEGV".into());
        self.crashes.push(now);
    }

    pub fn kill_store(&mut self, now: Time) {
        self.state = State::Exited("SIGKILL".into());
        self.host_kills.push(now);
    }

    /// Ends or recreates the node. Its machine remembers its exits.
    pub fn renew(&mut self, surviving: SurvivingState) {
        let Node { crashes, host_kills, .. } = std::mem::replace(self, Node::new(surviving));
        (self.crashes, self.host_kills) = (crashes, host_kills);
    }

    pub fn status(&self, now: Time) -> Status {
        let exit = |at: &Time| Exit {
            age: now.since(*at),
            ..Exit::new(at.0 as u64, ExitStatus::Signal("SIGSEGV".into()))
        };
        let kill = |at: &Time| Exit {
            id: !at.0 as u64,
            status: ExitStatus::Signal("SIGKILL".into()),
            outside_signal: results::OutsideSignal::Seen,
            ..exit(at)
        };
        Status {
            state: self.state.clone(),
            own_restarts: 0,
            unplanned_exits: (self.crashes.len() + self.host_kills.len()) as u32,
            log_error: None,
            recent_exits: self.crashes.iter().map(exit).chain(self.host_kills.iter().map(kill)).collect(),
            has_pending_exit: false,
            is_terminating: false,
            stop_delay: Default::default(),
            deviations: Vec::new(),
            store_cpu: Default::default(),
            init_cpu: Default::default(),
        }
    }

    pub fn act(&mut self, action: &Action) -> Evidence {
        let is_alive = matches!(self.state, State::Running | State::Paused);
        match action {
            Action::Start if !is_alive => self.state = State::Running,
            Action::Kill if !is_alive => {
                return Evidence::unconfirmed("dead already").with(Circumstance::NothingToKill);
            }
            Action::Kill | Action::Terminate | Action::PowerLoss { .. } => self.state = State::Stopped,
            Action::Pause if is_alive => self.state = State::Paused,
            Action::Resume if is_alive => self.state = State::Running,
            Action::Start | Action::Pause | Action::Resume | Action::Configure(_) | Action::Flush => {}
            Action::Command(_) => unreachable!("no simulated plan runs a command inside a node"),
            Action::Wipe | Action::FlipBits { .. } | Action::Truncate { .. } | Action::LoseWrite { .. } => {
                return evidence(!is_alive);
            }
            Action::SetCpuShare { percent } => self.is_starved = *percent < 100,
            Action::StallThreads { .. } => return evidence(false),
            Action::SetClock(clock) => self.clock = *clock,
            Action::SetClockRate { percent } => self.clock_rate = *percent,
            Action::ResetConnections(resets) => {
                (self.is_resetting, self.was_reset) = (resets.every < std::time::Duration::MAX, false)
            }
            Action::StopResets => self.is_resetting = false,
            Action::Arm { id, trigger } => self.armed.push((*id, trigger.reaction != Reaction::Report)),
            Action::Disarm { id } => self.armed.retain(|(armed, _)| armed != id),
            Action::DisarmAll => self.armed.clear(),
            Action::InjectDiskFault(fault) => {
                self.disk_faults_met.remove(&fault.kind());
                self.disk_faults.insert(fault.kind());
            }
            Action::HealDiskFault(kind) => drop(self.disk_faults.remove(kind)),
        }
        match action {
            Action::Start | Action::Resume => self.probe(Condition::Running),
            Action::SetCpuShare { percent: ..100 } => self.probe(Condition::CpuStarved),
            Action::Pause => self.probe(Condition::Paused),
            Action::SetClock(clock) if *clock != Clock::True => self.probe(Condition::Running),
            Action::SetClockRate { percent } if *percent != 0 => self.probe(Condition::Running),
            _ => evidence(true),
        }
    }

    pub fn probe(&self, condition: Condition) -> Evidence {
        let holds = match condition {
            Condition::Running => self.is_running(),
            Condition::Dead => matches!(self.state, State::Stopped | State::Exited(_)),
            Condition::CpuStarved => self.is_running() && self.is_starved,
            Condition::ThreadStalled => false,
            Condition::Paused => self.state == State::Paused,
            Condition::Clock(clock) => self.is_running() && self.clock == clock,
            Condition::ClockRate { percent } => self.is_running() && self.clock_rate == percent,
            Condition::Hold { state, .. } => self.is_running() || state == sandbox::HoldState::Released,
            Condition::ConnectionsReset => self.was_reset,
            Condition::DiskFaultMet(kind) => self.disk_faults_met.contains(&kind),
            Condition::FullDiskUnnoticed => !self.disk_faults_met.contains(&DiskFaultKind::Full),
        };
        evidence(holds)
    }
}

pub fn evidence(confirmed: bool) -> Evidence {
    Evidence::new(confirmed, if confirmed { "as expected" } else { "not as expected" })
}

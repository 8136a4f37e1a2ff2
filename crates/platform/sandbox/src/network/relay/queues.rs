//! What the relay does with each frame, and when. There is no I/O here.
//!
//! A frame waits for one thing at a time: a cut's heal, then a hold's release, then its link and its delay. Whatever ends one wait
//! routes the frame again under the rules of that moment, so overlapping faults need no code of their own.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::frame::{Frame, Segment};
use super::hold::{Direction, Hold};
use crate::network::effect::{LinkEffect, MAX_RULES};
use crate::{Party, Rule};

/// Beyond this the relay drops what arrives, as a full link would.
const MAX_BYTES: usize = 128 << 20;
/// A link of limited bandwidth drops a frame that would wait for longer than this, as a router with a full buffer does.
const LONGEST_QUEUE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Queues {
    rules: Vec<Rule>,
    /// By due time, and then by arrival.
    outgoing: BTreeMap<(Instant, u64), Frame>,
    arrivals: u64,
    /// The last segment of each kind that met a cut or a loss, so that an acknowledgement does not replace data.
    last_segments: BTreeMap<Segment, Frame>,
    holds: BTreeMap<u64, Hold>,
    /// The last holds to end, which a probe may still ask about.
    released: VecDeque<(u64, Hold)>,
    /// When each link of limited bandwidth will have sent all that it has taken.
    busy_until: BTreeMap<(Party, Party), Instant>,
    bytes: usize,
}

impl Queues {
    /// Puts `rules` in force beside the present ones.
    pub fn add_rules(&mut self, rules: &[Rule]) {
        self.rules.extend_from_slice(rules);
    }

    /// Replaces the rules, and frees what only the old ones kept. Other machines may still enforce a cut for `heal_lag`,
    /// so its segments are sent again after that time.
    pub fn set_rules(&mut self, rules: &[Rule], now: Instant, heal_lag: Option<Duration>) {
        let earlier = std::mem::replace(&mut self.rules, rules.to_vec());
        let has_ended =
            |id: &u64, _: &mut Hold| rules.iter().filter_map(Rule::hold).all(|(other, _)| other != *id);
        for (id, mut hold) in Vec::from_iter(self.holds.extract_if(.., has_ended)) {
            for frame in std::mem::take(&mut hold.frames) {
                self.bytes -= frame.0.len();
                self.route(frame, now);
            }
            self.released.retain(|(earlier, _)| *earlier != id);
            self.released.push_front((id, hold));
            self.released.truncate(MAX_RULES);
            self.send_canaries(id, now);
        }
        let is_healed = |_: &Segment, frame: &mut Frame| {
            frame.sender().zip(frame.receiver()).is_some_and(|(from, to)| {
                let effect = LinkEffect::of(from, to, rules);
                !effect.may_drop() || !effect.cut && LinkEffect::of(from, to, &earlier).cut
            })
        };
        for (_, frame) in Vec::from_iter(self.last_segments.extract_if(.., is_healed)) {
            self.bytes -= frame.0.len();
            heal_lag.into_iter().for_each(|lag| self.route(frame.clone(), now + lag));
            self.route(frame, now);
        }
    }

    /// Sends the canaries of a hold that has been released.
    pub fn send_canaries(&mut self, id: u64, now: Instant) {
        let holds = self.released.iter().filter(|(other, _)| *other == id);
        for frame in Vec::from_iter(holds.flat_map(|(_, hold)| hold.canaries.values().cloned())) {
            self.send_at(frame, now);
        }
    }

    pub fn hold(&self, id: u64) -> Option<&Hold> {
        if self.rules.iter().filter_map(Rule::hold).any(|(other, _)| other == id) {
            return self.holds.get(&id);
        }
        self.released.iter().find(|(other, _)| *other == id).map(|(_, hold)| hold)
    }

    pub fn route(&mut self, frame: Frame, now: Instant) {
        let probe = frame.probe();
        let has_room = self.bytes() < MAX_BYTES + probe.map_or(0, |_| 1 << 20);
        let Some(sender) = frame.sender().filter(|_| has_room) else { return };
        let Some(receiver) = frame.receiver() else {
            return self.send_at(frame, now + LinkEffect::longest_delay(sender, &self.rules));
        };
        let effect = LinkEffect::of(sender, receiver, &self.rules);
        if let Some(segment) = frame.segment().filter(|_| effect.may_drop()) {
            self.bytes += frame.0.len();
            self.bytes -=
                self.last_segments.insert(segment, frame.clone()).map_or(0, |replaced| replaced.0.len());
            if effect.cut {
                return;
            }
        }
        if let Some(id) = self.hold_for(&frame, (sender, receiver)) {
            let hold = self.holds.entry(id).or_default();
            match probe {
                Some(probe) if probe.canary_of().is_some() => {
                    drop(hold.canaries.insert((sender, receiver), frame))
                }
                None if !effect.cut => {
                    self.bytes += frame.0.len();
                    hold.push(frame, sender);
                }
                _ => {}
            }
        } else if let Some(sent) = self.transmit(&frame, effect, now) {
            self.send_at(frame, sent + effect.total_delay());
        }
    }

    /// When the frame's link will have sent it, or `None` if that has no room. It always has room for a probe.
    fn transmit(&mut self, frame: &Frame, effect: LinkEffect, now: Instant) -> Option<Instant> {
        let Some(link) = effect.standing_id.filter(|_| effect.standing.bits_per_second.is_some()) else {
            return Some(now);
        };
        let busy_until = self.busy_until.entry(link).or_insert(now);
        if *busy_until > now + LONGEST_QUEUE && frame.probe().is_none() {
            return None;
        }
        *busy_until = now.max(*busy_until) + effect.standing.transmission_time(frame.0.len());
        Some(*busy_until)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.outgoing.first_key_value().map(|((due, _), _)| *due)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Frame> {
        let frame = self.outgoing.first_entry().filter(|first| first.key().0 <= now)?.remove();
        self.bytes -= frame.0.len();
        Some(frame)
    }

    fn hold_for(&mut self, frame: &Frame, (sender, receiver): Direction) -> Option<u64> {
        let holds = self.rules.iter().filter(|rule| rule.covers(sender, receiver)).filter_map(Rule::hold);
        let wanting = holds.filter(|&(id, scope)| match frame.probe() {
            Some(probe) if probe.is_exempt() => probe.canary_of() == Some(id),
            _ => self.holds.entry(id).or_default().wants(frame, (sender, receiver), scope),
        });
        // Every hold must see the frame, to learn of new connections.
        wanting.map(|(id, _)| id).min()
    }

    fn send_at(&mut self, frame: Frame, due: Instant) {
        self.arrivals += 1;
        self.bytes += frame.0.len();
        self.outgoing.insert((due, self.arrivals), frame);
    }
}

//! When each of a report's requests took effect.
//!
//! etcd numbers its changes, and every reply has the number that it saw, so the replies give their own order. If that
//! order agrees with real time, each request is placed at one point of it. Its steps are then checked key by key, and
//! still shown to be atomic. If it does not agree, the requests keep their real times, and a key can show why.

use super::request::{Answer, Request};

pub(super) struct Order {
    /// For each request, the first and the last position at which it can have taken effect.
    pub spans: Vec<(i64, i64)>,
    /// Two requests, by index, whose revisions contradict their times or each other.
    pub contradiction: Option<(usize, usize)>,
}

impl Order {
    pub fn of(requests: &[Request]) -> Order {
        let mut answered: Vec<(u64, bool, i64, usize)> = Vec::new();
        for (index, request) in requests.iter().enumerate().filter(|(_, request)| request.has_a_place()) {
            if let Answer::Ok { revision, .. } | Answer::Past { revision, .. } = request.answer {
                answered.push((revision, !request.changes_a_key(), request.call, index));
            }
        }
        answered.sort_unstable();
        let order: Vec<usize> = answered.into_iter().map(|(.., index)| index).collect();
        match contradiction(requests, &order) {
            None => Order { spans: by_revision(requests, &order), contradiction: None },
            contradiction => Order { spans: by_time(requests), contradiction },
        }
    }
}

fn contradiction(requests: &[Request], order: &[usize]) -> Option<(usize, usize)> {
    let (mut last_called, mut last_write): (Option<usize>, Option<(u64, usize)>) = (None, None);
    for &index in order {
        let request = &requests[index];
        let (Answer::Ok { returned, revision, .. } | Answer::Past { returned, revision }) = request.answer
        else {
            continue;
        };
        let is_write = request.changes_a_key();
        if let Some(earlier) = last_called.filter(|&earlier| returned < requests[earlier].call) {
            return Some((earlier, index));
        }
        if let Some((_, earlier)) = last_write.filter(|&(last, _)| is_write && last == revision) {
            return Some((earlier, index));
        }
        if let Answer::Ok { .. } = request.answer {
            last_called =
                last_called.filter(|&earlier| requests[earlier].call > request.call).or(Some(index));
        }
        last_write = if is_write { Some((revision, index)) } else { last_write };
    }
    None
}

/// A request with no answer comes after every revision that was returned before it was called.
fn by_revision(requests: &[Request], order: &[usize]) -> Vec<(i64, i64)> {
    let mut spans = vec![None; requests.len()];
    let mut returns: Vec<(i64, i64)> = Vec::new();
    for (position, &index) in (1..).zip(order) {
        spans[index] = Some((position, position));
        if let Answer::Ok { returned, .. } | Answer::Past { returned, .. } = requests[index].answer {
            returns.push((returned, position));
        }
    }
    returns.sort_unstable();
    for index in 1..returns.len() {
        returns[index].1 = returns[index].1.max(returns[index - 1].1);
    }
    let after = |request: &Request| {
        let returned = returns.partition_point(|&(returned, _)| returned < request.call);
        let position = returns[..returned].last().map_or(0, |&(_, position)| position + 1);
        (position, position)
    };
    requests.iter().zip(spans).map(|(request, span)| span.unwrap_or_else(|| after(request))).collect()
}

fn by_time(requests: &[Request]) -> Vec<(i64, i64)> {
    let span = |request: &Request| match request.answer {
        Answer::Ok { returned, .. } => [request.call, returned],
        Answer::Past { returned, .. } => [i64::MIN, returned],
        _ => [request.call; 2],
    };
    let mut times: Vec<i64> = requests.iter().flat_map(span).collect();
    times.sort_unstable();
    let position = |time| times.partition_point(|&other| other < time) as i64;
    requests.iter().map(|request| span(request).map(position).into()).collect()
}

//! The table of what the store was seen to do, and of the faults that met each step of that.

use askama::Template;
use askama::filters::HtmlSafe;
use history::count;
use results::transitions::{AllRuns, Transition, TransitionStep};

use crate::html::markup::{Budget, Shortlist};
use crate::html::words::{self, clip};

const BUDGET: Budget = Budget(40_000);
const LONGEST_EVENT: usize = 120;

#[derive(Template)]
#[template(path = "transitions.html")]
pub struct Transitions {
    /// How many runs the table is of, unless it is of this one alone.
    runs: Option<u64>,
    steps: u64,
    met: u64,
    rows: Shortlist,
}

impl HtmlSafe for Transitions {}

#[derive(Template)]
#[template(
    source = r#"{% if let Some(heading) = heading %}<tr><th colspan="3">{{ heading }}{% endif -%}
        <tr><td><code>{{ event }}</code><td>{{ on_leaders }}%<td>
        {%- if faults.is_empty() %}<span class="aside">none</span>{% else %}{{ faults }}{% endif %}"#,
    ext = "html"
)]
struct Row {
    /// Of the transition that begins with this step.
    heading: Option<String>,
    event: String,
    on_leaders: f64,
    faults: String,
}

impl Transitions {
    pub fn of(transitions: &[Transition]) -> Transitions {
        let rows: Vec<Row> = transitions.iter().flat_map(rows).collect();
        let met = rows.iter().filter(|row| !row.faults.is_empty()).count() as u64;
        Transitions {
            runs: None,
            steps: rows.len() as u64,
            met,
            rows: Shortlist::within(BUDGET, rows.into_iter()),
        }
    }

    pub fn of_all_runs(all: Option<&AllRuns>) -> Transitions {
        Transitions {
            runs: all.map(|all| all.runs),
            ..Transitions::of(all.map_or(&[], |all| &all.transitions))
        }
    }
}

fn rows(Transition { cause, seen, duration_s, steps }: &Transition) -> impl Iterator<Item = Row> {
    let length =
        if steps.len() > 1 { format!(", and lasts {:.0} ms", duration_s * 1e3) } else { String::new() };
    let mut heading = Some(format!("Seen {}, mostly after {cause}{length}", count(*seen, "time")));
    steps.iter().map(move |TransitionStep { event, share_on_leaders, faults }| Row {
        heading: heading.take(),
        event: clip(event, LONGEST_EVENT),
        on_leaders: (100.0 * share_on_leaders).round(),
        faults: faults.iter().map(|(kind, times)| format!("{times} {kind}")).collect::<Vec<_>>().join(", "),
    })
}

#[cfg(test)]
mod tests {
    use plan::FaultKind;
    use results::transitions::Cause;

    use super::*;

    #[test]
    fn each_step_shows_its_faults_or_that_it_had_none_and_a_stores_text_stays_text() {
        let step =
            |event: &str, faults| TransitionStep { event: event.into(), share_on_leaders: 1.0, faults };
        let steps =
            vec![step("log: <b>freeze", [(FaultKind::Kill, 2)].into()), step("log: commit", [].into())];
        let transition = Transition { cause: Cause::Load, seen: 7, duration_s: 0.25, steps };
        let all = AllRuns { runs: 12, transitions: vec![transition.clone()] };
        assert!(Transitions::of_all_runs(Some(&all)).render().unwrap().contains("over all 12 runs"));
        assert_eq!(Transitions::of_all_runs(None).render().unwrap().trim(), "");
        let html = Transitions::of(&[transition]).render().unwrap();
        for expected in [
            "1 of 2 steps",
            "7 times, mostly after load and time, and lasts 250 ms",
            "100%<td>2 kill",
            ">none<",
        ] {
            assert!(html.contains(expected), "{expected} in {html}");
        }
        assert!(!html.contains("<b>freeze"));
    }
}

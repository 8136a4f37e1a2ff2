//! The chance of a failure against time, with the faults under it. It is an SVG, so it needs no script.

use askama::Template;
use history::Time;
use results::experiments::{Chance, Experiments, Finding, TestedFault};

use crate::html::source::Run;
use crate::html::words::clip;

const LEFT: f64 = 48.0;
const RIGHT: f64 = 1040.0;
const TOP: f64 = 28.0;
const BOTTOM: f64 = 188.0;
const LANE_HEIGHT: f64 = 18.0;
/// Between the plot and the first lane of faults, for the times.
const AXIS_HEIGHT: f64 = 26.0;
/// A fault's bar has room for its number.
const LEAST_BAR: f64 = 18.0;
const MOST_TICKS: f64 = 10.0;

#[derive(Template)]
#[template(path = "experiments/plot.html")]
pub struct Plot {
    height: f64,
    /// Each with its height, or its distance from the left.
    levels: [(f64, &'static str); 3],
    ticks: Vec<(f64, String)>,
    points: Vec<Point>,
    bars: Vec<Bar>,
    certain: Option<f64>,
    shown: f64,
}

struct Point {
    x: f64,
    y: f64,
    /// More runs give a larger point.
    radius: f64,
    title: String,
}

struct Bar {
    x: f64,
    y: f64,
    width: f64,
    number: usize,
    has_mattered: bool,
    title: String,
}

impl Plot {
    pub fn of(experiments: &Experiments, run: &Run) -> Plot {
        let seconds = |at: Time| run.seconds(at.exact());
        let span = seconds(experiments.shown).max(0.01) * 1.03;
        let across = |seconds: f64| (LEFT + (RIGHT - LEFT) * (seconds / span).clamp(0.0, 1.0)).round();
        let up = |share: f64| (BOTTOM - (BOTTOM - TOP) * share.min(1.0)).round();
        let point = |&Chance { at, rate }: &Chance| Point {
            x: across(seconds(at)),
            y: up(rate.failed as f64 / rate.tries as f64),
            radius: (rate.tries as f64).sqrt().mul_add(0.8, 1.5).min(6.0),
            title: format!("With a new seed from {}, {rate} runs failed", run.clock(at)),
        };

        let mut lane_ends: Vec<f64> = Vec::new();
        let bar = |(number, fault): (usize, &TestedFault)| {
            let x = across(seconds(fault.begun));
            let width = (across(seconds(fault.until)) - x).max(LEAST_BAR);
            let lane = lane_ends.iter().position(|&end| end <= x).unwrap_or(lane_ends.len());
            lane_ends.resize(lane_ends.len().max(lane + 1), 0.0);
            lane_ends[lane] = x + width;
            let y = BOTTOM + AXIS_HEIGHT + LANE_HEIGHT * lane as f64;
            let has_mattered = fault.finding() == Finding::Mattered;
            Bar { x, y, width, number, has_mattered, title: clip(&fault.fault, 120) }
        };
        let bars = (1..).zip(&experiments.faults).map(bar).collect();

        let power = 10_f64.powf((span / MOST_TICKS).log10().floor());
        let step = [1.0, 2.0, 5.0].map(|it| it * power).into_iter().find(|step| span / step <= MOST_TICKS);
        let ticks =
            (0..).map(|index| f64::from(index) * step.unwrap_or(10.0 * power)).take_while(|&at| at <= span);
        Plot {
            height: BOTTOM + AXIS_HEIGHT + LANE_HEIGHT * lane_ends.len() as f64,
            levels: [(up(0.0), "0"), (up(0.5), "50%"), (up(1.0), "100%")],
            ticks: ticks.map(|at| (across(at), format!("{} s", (at * 1e4).round() / 1e4))).collect(),
            points: experiments.chances.iter().map(point).collect(),
            bars,
            certain: experiments.certainty().map(|certainty| across(seconds(certainty.by.at))),
            shown: across(seconds(experiments.shown)),
        }
    }
}

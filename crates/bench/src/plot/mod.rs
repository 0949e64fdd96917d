//! SVG plots: latency against load, and a run second by second.

mod chart;

use std::path::Path;

use anyhow::Context;

use self::chart::{Axis, Chart, GREY};
use crate::measure::Latencies;
use crate::scenario::Event;
use crate::{LATENCY_GOAL, Measured};

const BLUE: &str = "#0072b2";
const QUANTILES: [(&str, f64, &str); 3] =
    [("p50", 0.5, BLUE), ("p99", 0.99, "#d55e00"), ("p99.9", 0.999, "#cc79a7")];

pub fn latency_against_load(path: &Path, title: &str, stages: &[Measured]) -> anyhow::Result<()> {
    let point = |it: &Measured| (f64::from(it.schedule.highest_rate()), it.tally.invocations());
    let mut points: Vec<_> = stages.iter().map(point).collect();
    points.sort_by(|a, b| a.0.total_cmp(&b.0));
    let right = points.last().map_or(1.0, |(rate, _)| rate * 1.05);
    write(path, title, &[latencies(Axis::linear("invocations offered a second", right), &points)])
}

pub fn timeline(path: &Path, title: &str, run: &Measured, events: &[Event]) -> anyhow::Result<()> {
    let middles = || (0..).map(|second| f64::from(second) + 0.5);
    let seconds = &run.tally.seconds;
    let time = Axis::linear("seconds", seconds.len() as f64);

    let points: Vec<_> = middles().zip(seconds.iter().map(|it| it.latencies.clone())).collect();
    let mut upper = latencies(time, &points);
    for (index, Event { at_s, what }) in events.iter().enumerate() {
        upper.mark(*at_s, what, index % 3);
    }

    let top = f64::from(run.schedule.highest_rate()) * 1.15;
    let mut lower = Chart::new(time, Axis::linear("invocations a second", top));
    lower.series("offered", GREY, middles().zip(run.schedule.rates.iter().map(|it| *it as f64)));
    lower.series("committed", BLUE, middles().zip(seconds.iter().map(|it| it.committed as f64)));
    write(path, title, &[upper, lower])
}

fn latencies(x: Axis, points: &[(f64, Latencies)]) -> Chart {
    let mut chart =
        Chart::new(x, Axis::logarithmic("latency, ms (errors at the top)", 0.3, 10_000.0));
    chart.goal(LATENCY_GOAL.0);
    for (name, quantile, colour) in QUANTILES {
        chart.series(name, colour, points.iter().map(|(x, it)| (*x, it.quantile(quantile).0)));
    }
    chart
}

fn write(path: &Path, title: &str, charts: &[Chart]) -> anyhow::Result<()> {
    std::fs::write(path, chart::page(title, charts))
        .with_context(|| format!("cannot write {}", path.display()))
}

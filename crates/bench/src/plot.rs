//! SVG plots: latency against load, and a run second by second.

use std::path::Path;

use anyhow::Context;
use plotters::coord::Shift;
use plotters::prelude::*;

use crate::measure::{Latencies, Millis};
use crate::scenario::Event;
use crate::{LATENCY_GOAL, Measured};

/// Whatever is slower, errors included, is drawn at the top edge.
const TOP_MS: f64 = 10_000.0;
const BOTTOM_MS: f64 = 0.3;
const QUANTILES: [(&str, f64, RGBColor); 3] = [
    ("p50", 0.5, RGBColor(0, 114, 178)),
    ("p99", 0.99, RGBColor(213, 94, 0)),
    ("p99.9", 0.999, RGBColor(204, 121, 167)),
];
const GREY: RGBColor = RGBColor(120, 120, 120);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

pub fn latency_against_load(path: &Path, title: &str, stages: &[Measured]) -> anyhow::Result<()> {
    let point = |it: &Measured| (f64::from(it.schedule.highest_rate()), it.tally.invocations());
    let mut points: Vec<_> = stages.iter().map(point).collect();
    points.sort_by(|a, b| a.0.total_cmp(&b.0));
    let right = points.last().map_or(1.0, |(rate, _)| rate * 1.05);
    draw(path, title, 480, |area| {
        latencies(area, "invocations offered a second", right, &points, &[])
    })
}

pub fn timeline(path: &Path, title: &str, run: &Measured, events: &[Event]) -> anyhow::Result<()> {
    let middles = || (0..).map(|second| f64::from(second) + 0.5);
    let (seconds, right) = (&run.tally.seconds, run.tally.seconds.len() as f64);
    let points: Vec<_> = middles().zip(seconds.iter().map(|it| it.latencies.clone())).collect();
    draw(path, title, 680, |area| {
        let (upper, lower) = area.split_vertically(400);
        latencies(&upper, "", right, &points, events)?;
        let top = f64::from(run.schedule.highest_rate().max(1)) * 1.15;
        let mut chart = frame(&lower).build_cartesian_2d(0.0..right, 0.0..top)?;
        let mut mesh = chart.configure_mesh();
        mesh.max_light_lines(0).x_label_formatter(&plain).y_label_formatter(&plain);
        mesh.x_desc("seconds").y_desc("offered (grey) and committed, a second").draw()?;
        let offered = run.schedule.rates.iter().map(|rate| f64::from(*rate));
        chart.draw_series(LineSeries::new(middles().zip(offered), GREY))?;
        let committed = middles().zip(seconds.iter().map(|it| (it.committed as f64).min(top)));
        chart.draw_series(LineSeries::new(committed, QUANTILES[0].2.stroke_width(2)))?;
        Ok(())
    })
}

fn draw(
    path: &Path,
    title: &str,
    height: u32,
    paint: impl FnOnce(&Area) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut svg = String::new();
    {
        let root = SVGBackend::with_string(&mut svg, (860, height)).into_drawing_area();
        root.fill(&WHITE)?;
        paint(&root.titled(title, ("sans-serif", 20))?)?;
        root.present()?;
    }
    std::fs::write(path, svg).with_context(|| format!("cannot write {}", path.display()))
}

fn frame<'a, 'b, 'c>(area: &'a Area<'c>) -> ChartBuilder<'a, 'b, SVGBackend<'c>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(14).x_label_area_size(40).y_label_area_size(70);
    builder
}

fn plain(value: &f64) -> String {
    ((value * 10.0).round() / 10.0).to_string()
}

fn latencies(
    area: &Area,
    x_name: &str,
    right: f64,
    points: &[(f64, Latencies)],
    events: &[Event],
) -> anyhow::Result<()> {
    let mut chart = frame(area).build_cartesian_2d(0.0..right, (BOTTOM_MS..TOP_MS).log_scale())?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).x_label_formatter(&plain).y_label_formatter(&plain);
    mesh.x_desc(x_name).y_desc("latency, ms (errors at the top)").draw()?;
    let goal = [(0.0, LATENCY_GOAL.0), (right, LATENCY_GOAL.0)];
    chart.draw_series(DashedLineSeries::new(goal, 6, 4, GREY.into()))?;
    for (Event { at_s, what }, row) in events.iter().zip([0.7, 0.4, 0.23].into_iter().cycle()) {
        chart.draw_series(LineSeries::new([(*at_s, BOTTOM_MS), (*at_s, TOP_MS)], GREY))?;
        let place = (at_s + right * 0.005, TOP_MS * row);
        chart.draw_series([Text::new(what.clone(), place, ("sans-serif", 13))])?;
    }
    for (name, quantile, colour) in QUANTILES {
        let height = |Millis(ms)| ms.clamp(BOTTOM_MS, TOP_MS);
        let line = points.iter().map(|(x, latencies)| (*x, height(latencies.quantile(quantile))));
        let style = colour.filled().stroke_width(2);
        let series = chart.draw_series(LineSeries::new(line, style).point_size(2))?;
        series.label(name).legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE).border_style(GREY);
    Ok(legend.draw()?)
}

//! Which charts a job has, how they share the window's width, and how their axes are scaled.
//!
//! Their size depends on that width, not on how many supersteps the job has run.

use lockstep_protocol::JobHistory;
use serde::Serialize;

use crate::plot::{Axis, Plot};
use crate::timeline::{Column, Timeline};

const LEAST_COLUMN_PX: u32 = 5;
const LEAST_CHART_PX: u32 = 260;
const MOST_WIDTH_PX: u32 = 2000;
const MOST_AGGREGATORS: usize = 10;

/// What `charts.js` shows. Unlike the JSON API, it may change with any release.
#[derive(Serialize)]
pub struct Charts {
    columns: Vec<Column>,
    times: Plot,
    /// Each with its title. They are sized to fill rows.
    lines: Vec<(String, Plot)>,
}

impl Charts {
    pub fn draw(history: &JobHistory, width_px: u32) -> Charts {
        let width_px = width_px.clamp(LEAST_CHART_PX, MOST_WIDTH_PX);
        let timeline = Timeline::new(history, (width_px / LEAST_COLUMN_PX) as usize);
        let times = Plot::times(&timeline, (width_px, 230), &time_axis(&timeline.columns));

        let lines = lines(&timeline.columns, &history.aggregator_names);
        let rows = (lines.len() as u32).div_ceil(width_px / LEAST_CHART_PX);
        let size_px = (width_px / (lines.len() as u32).div_ceil(rows), 150);
        let draw = |line: Line| (line.title, Plot::line(&timeline, size_px, &line.axis, &line.values));
        let lines = lines.into_iter().map(draw).collect();
        Charts { columns: timeline.columns, times, lines }
    }
}

/// Leaves out the top of a few very long supersteps, such as one with a stall, which would flatten the rest.
fn time_axis(columns: &[Column]) -> Axis {
    let mut seconds: Vec<f64> = columns.iter().map(Column::seconds).collect();
    seconds.sort_by(f64::total_cmp);
    let longest = seconds.last().copied().unwrap_or(0.0);
    let usual = seconds.get(seconds.len() * 9 / 10).copied().unwrap_or(0.0);
    let top = if longest > 4.0 * usual { 2.0 * usual } else { 1.05 * longest };
    let range = 0.0..top.max(1e-4);
    if top < 1.0 {
        Axis { name: "milliseconds".into(), range, label: |seconds| short(seconds * 1e3) }
    } else {
        Axis { name: "seconds".into(), range, label: short }
    }
}

struct Line {
    title: String,
    axis: Axis,
    values: Vec<Option<f64>>,
}

/// The counts, and those aggregators that are numbers.
fn lines(columns: &[Column], aggregator_names: &[String]) -> Vec<Line> {
    let count = |title: &str, name, of: fn(&Column) -> f64| {
        Line::new(title.into(), name, columns.iter().map(|column| Some(of(column))).collect())
    };
    let aggregators = aggregator_names.iter().enumerate().filter_map(|(index, name)| {
        // The largest floats stand for "none yet" rather than for a value, and no axis could span them.
        let number = |text: &String| text.parse().ok().filter(|value: &f64| value.abs() < 1e300);
        let values: Vec<_> = columns.iter().map(|column| number(column.aggregators.get(index)?)).collect();
        values.iter().any(Option::is_some).then(|| Line::new(format!("Aggregator: {name}"), "value", values))
    });
    let counts = [
        count("Active vertices", "vertices", |column| column.active_vertices),
        count("Messages sent", "messages", |column| column.messages),
    ];
    counts.into_iter().chain(aggregators.take(MOST_AGGREGATORS)).collect()
}

impl Line {
    /// Values that pass through orders of magnitude, as a residual or a frontier does, get a logarithmic axis.
    fn new(title: String, name: &str, values: Vec<Option<f64>>) -> Line {
        let powers: Vec<_> = values.iter().map(|value| value.filter(|&v| v > 0.0).map(f64::log10)).collect();
        let (least_power, most_power) = bounds(powers.iter().flatten().copied());
        let (least, most) = bounds(values.iter().flatten().copied().chain([0.0]));
        if least == 0.0 && most_power - least_power >= 3.0 {
            let (name, range) = (format!("{name} (log)"), least_power.floor()..most_power.ceil());
            let label = |power| short(10f64.powf(power));
            return Line { title, axis: Axis { name, range, label }, values: powers };
        }
        let range = if most - least > 1e-12 { 1.1 * least..1.1 * most } else { 0.0..1.0 };
        Line { title, axis: Axis { name: name.into(), range, label: short }, values }
    }
}

fn bounds(values: impl Iterator<Item = f64>) -> (f64, f64) {
    values.fold((f64::INFINITY, f64::NEG_INFINITY), |(least, most), v| (least.min(v), most.max(v)))
}

/// A round number in a few characters.
fn short(value: f64) -> String {
    if value != 0.0 && !(1e-3..1e15).contains(&value.abs()) {
        return format!("{value:.1e}").replace(".0e", "e");
    }
    let units = [(1e12, "T"), (1e9, "B"), (1e6, "M"), (1e3, "K")];
    let (unit, suffix) = units.into_iter().find(|&(unit, _)| value.abs() >= unit).unwrap_or((1.0, ""));
    format!("{}{suffix}", (value / unit * 1e4).round() / 1e4)
}

#[cfg(test)]
mod tests {
    use lockstep_protocol::Span;

    use super::*;
    use crate::timeline::tests::spans;

    fn with_aggregator(name: &str, values: &[&str]) -> JobHistory {
        let with = |(span, value): (Span, &&str)| Span { aggregators: vec![value.to_string()], ..span };
        JobHistory {
            aggregator_names: vec![name.into()],
            supersteps: spans(1, 0..100).zip(values).map(with).collect(),
            ..JobHistory::default()
        }
    }

    #[test]
    fn a_stall_does_not_flatten_the_other_supersteps() {
        let mut history = JobHistory { supersteps: spans(1, 0..50).collect(), ..JobHistory::default() };
        history.supersteps[25].waiting_seconds = 30.0;
        assert_eq!(time_axis(&Timeline::new(&history, 100).columns).range, 0.0..0.02);
    }

    #[test]
    fn a_residual_is_drawn_on_a_logarithmic_axis() {
        let charts = Charts::draw(&with_aggregator("change", &["0", "0.5", "1e-4", "2e-9"]), 800);
        assert!(charts.lines[2].1.svg.contains("\n1e-8\n"), "{}", charts.lines[2].1.svg);
    }

    #[test]
    fn any_aggregator_can_be_drawn_at_any_width_and_its_text_stays_out_of_the_svg() {
        let values = ["inf", "NaN", "0", "-9e299", "9e299", "1.7e308", "5e-324", "1e-13", "<hostile>"];
        for (first, second) in values.iter().flat_map(|first| values.map(|second| (*first, second))) {
            for width_px in [0, u32::MAX] {
                let charts = Charts::draw(&with_aggregator("hostile", &[first, second]), width_px);
                assert!(charts.lines.iter().all(|(_, plot)| !plot.svg.contains("hostile")));
                assert_eq!(charts.times.edges_px.len(), 3);
            }
        }
        assert!(Charts::draw(&JobHistory::default(), 800).columns.is_empty());
    }
}

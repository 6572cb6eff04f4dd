//! Draws one chart over a [`Timeline`], with plotters.
//!
//! The SVG holds only numbers and fixed words, never text from a user. `charts.css` gives the axes and the
//! labels the colours of the reader's theme, and repeats the colours here for the legend.

use std::ops::Range;

use plotters::coord::combinators::WithKeyPoints;
use plotters::coord::types::{RangedCoordf64, RangedCoordu64};
use plotters::prelude::*;
use serde::Serialize;

use crate::timeline::{Column, Timeline};

// From Okabe and Ito's palette, which readers with any kind of colour blindness can tell apart.
const COMPUTING: RGBColor = RGBColor(0x00, 0x72, 0xb2);
const NETWORK: RGBColor = RGBColor(0x56, 0xb4, 0xe9);
const WAITING: RGBColor = RGBColor(0xe6, 0x9f, 0x00);
const CHECKPOINT: RGBColor = RGBColor(0x00, 0x9e, 0x73);
const ROLLBACK: RGBColor = RGBColor(0xd5, 0x5e, 0x00);

const LEAST_TICK_GAP_PX: u64 = 64;
/// So that a job's first bars do not fill the chart.
const LEAST_LENGTH: u64 = 10;

#[derive(Serialize)]
pub(crate) struct Plot {
    pub svg: String,
    /// Where each of the timeline's columns begins, and where the last one ends.
    pub edges_px: Vec<i32>,
}

pub(crate) struct Axis {
    pub name: String,
    pub range: Range<f64>,
    pub label: fn(f64) -> String,
}

/// Along x, a position counts twice, so that a superstep has a middle.
type Canvas<'a, 'b> =
    ChartContext<'a, SVGBackend<'b>, Cartesian2d<WithKeyPoints<RangedCoordu64>, RangedCoordf64>>;
type Drawn = Result<(), DrawingAreaErrorKind<std::io::Error>>;

impl Plot {
    /// Stacked bars, with the checkpoints above. A bar that is too tall for the axis is cut off, and marked.
    pub fn times(timeline: &Timeline, size_px: (u32, u32), axis: &Axis) -> Plot {
        Plot::new(timeline, size_px, axis, |canvas| {
            let top = axis.range.end;
            let column_px = size_px.0 as usize / timeline.columns.len().max(1);
            for column in &timeline.columns {
                canvas.draw_series(bar(column, top, u32::from(column_px >= 6)))?;
            }
            let diamond = [(0, -14), (5, -9), (0, -4), (-5, -9)];
            canvas.draw_series(timeline.checkpoints.iter().map(|position| {
                EmptyElement::at((2 * position, top)) + Polygon::new(diamond, CHECKPOINT.filled())
            }))?;
            let arrow = [(0, -9), (5, 0), (-5, 0)];
            let cut_off = timeline.columns.iter().filter(|column| column.seconds() > top);
            canvas.draw_series(cut_off.map(|column| {
                EmptyElement::at((middle(column), top)) + Polygon::new(arrow, BLACK.filled())
            }))?;
            Ok(())
        })
    }

    /// A line through one value for each column. It breaks at a rollback, and where there is no value.
    pub fn line(timeline: &Timeline, size_px: (u32, u32), axis: &Axis, values: &[Option<f64>]) -> Plot {
        Plot::new(timeline, size_px, axis, |canvas| {
            let all: Vec<_> = timeline.columns.iter().zip(values).collect();
            for run in all.chunk_by(|(a, x), (b, y)| a.attempt == b.attempt && x.and(**y).is_some()) {
                let points: Vec<_> =
                    run.iter().filter_map(|&(column, &value)| Some((middle(column), value?))).collect();
                canvas.draw_series(points.last().map(|&end| Circle::new(end, 2, NETWORK.filled())))?;
                canvas.draw_series([PathElement::new(points, NETWORK.stroke_width(2))])?;
            }
            Ok(())
        })
    }

    /// The axes and the rollbacks, around what `series` draws.
    fn new(
        timeline: &Timeline,
        size_px: (u32, u32),
        axis: &Axis,
        series: impl FnOnce(&mut Canvas) -> Drawn,
    ) -> Plot {
        let (mut svg, mut edges_px) = (String::new(), Vec::new());
        let draw = || -> Drawn {
            let length = timeline.length().max(LEAST_LENGTH);
            let ticks = timeline.ticks((length * LEAST_TICK_GAP_PX).div_ceil(size_px.0.into()));
            let x = (0..2 * length).with_key_points(ticks.iter().map(|(at, _)| 2 * at + 1).collect());
            let superstep_at = |x: &u64| {
                ticks.iter().find(|(at, _)| *at == x / 2).map_or_else(String::new, |(_, n)| n.to_string())
            };
            let area = SVGBackend::with_string(&mut svg, size_px).into_drawing_area();
            let mut canvas = ChartBuilder::on(&area)
                .margin_top(16)
                .margin_right(12)
                .x_label_area_size(36)
                .y_label_area_size(64)
                .build_cartesian_2d(x, axis.range.clone())?;
            canvas
                .configure_mesh()
                .disable_x_mesh()
                .max_light_lines(0)
                .set_all_tick_mark_size(4)
                .label_style(("sans-serif", 14))
                .x_desc("superstep")
                .x_label_formatter(&superstep_at)
                .y_desc(&axis.name)
                .y_labels(6)
                .y_label_formatter(&|&value| (axis.label)(value))
                .draw()?;
            series(&mut canvas)?;
            canvas.draw_series(timeline.rollbacks.iter().map(|position| {
                let ends = [axis.range.start, axis.range.end].map(|y| (2 * position, y));
                PathElement::new(ends, ROLLBACK.stroke_width(2))
            }))?;
            let edges = timeline.columns.iter().map(|column| column.positions().start);
            let edge_px = |position| canvas.backend_coord(&(2 * position, axis.range.start)).0;
            edges_px.extend(edges.chain([timeline.length()]).map(edge_px));
            area.present()
        };
        draw().expect("drawing into a string does not fail");
        Plot { svg, edges_px }
    }
}

fn middle(column: &Column) -> u64 {
    column.positions().start + column.positions().end
}

fn bar(column: &Column, top: f64, gap_px: u32) -> impl Iterator<Item = Rectangle<(u64, f64)>> {
    let Range { start, end } = column.positions();
    let opacity = if column.is_undone { 0.35 } else { 1.0 };
    let parts = [
        (column.computing_seconds, COMPUTING),
        (column.network_seconds, NETWORK),
        (column.waiting_seconds, WAITING),
    ];
    parts.into_iter().scan(0.0, move |stacked: &mut f64, (seconds, colour)| {
        let bottom = std::mem::replace(stacked, top.min(*stacked + seconds));
        let mut part =
            Rectangle::new([(2 * start, *stacked), (2 * end, bottom)], colour.mix(opacity).filled());
        part.set_margin(0, 0, gap_px, 0);
        Some(part)
    })
}

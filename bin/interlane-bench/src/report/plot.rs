//! The SVG plot of latency and throughput over time.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::Report;
use super::checks::CheckStatus;
use super::timeline::TimelinePoint;

const FONT: &str = "sans-serif";
const COLORS: [RGBColor; 4] =
    [RGBColor(150, 150, 150), RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115)];

type Line<'a> = (&'static str, &'a dyn Fn(&TimelinePoint) -> Option<f64>);

/// Renders both panels. Faults are shaded, and an infinite latency is drawn at the top edge.
pub fn render_plot(report: &Report) -> Result<String> {
    let mut svg = String::new();
    {
        let root = SVGBackend::with_string(&mut svg, (1000, 660)).into_drawing_area();
        root.fill(&WHITE)?;
        let (upper, lower) =
            root.titled(&format!("{}, seed {}", report.workload, report.seed), (FONT, 22))?.split_vertically(320);
        let latency_lines: [Line; 4] = [
            ("cross-rollup floor", &|_| Some(report.cross_floor_ms)),
            ("cross-rollup p50", &|point| Some(point.cross_latency_ms?.p50.0)),
            ("cross-rollup p99", &|point| Some(point.cross_latency_ms?.p99.0)),
            ("local p99", &|point| Some(point.local_latency_ms?.p99.0)),
        ];
        draw_panel(&upper, report, "latency (ms)", &latency_lines)?;
        let throughput_lines: [Line; 3] = [
            ("offered", &|point| Some(point.offered as f64)),
            ("finalized", &|point| Some(point.finalized as f64)),
            ("cross-rollup completed", &|point| Some(point.cross_completed as f64)),
        ];
        draw_panel(&lower, report, "operations per second", &throughput_lines)?;
        root.present()?;
    }
    Ok(svg)
}

fn draw_panel(area: &DrawingArea<SVGBackend, Shift>, report: &Report, axis_label: &str, lines: &[Line]) -> Result<()> {
    let values = lines.iter().flat_map(|(_, get_value)| report.timeline.iter().filter_map(get_value));
    let top = 1.5 * values.filter(|value| value.is_finite()).fold(1.0, f64::max);
    let start_s = report.timeline.first().map_or(0.0, |point| point.time_s as f64);
    let mut chart = ChartBuilder::on(area)
        .margin(12)
        .x_label_area_size(36)
        .y_label_area_size(70)
        .build_cartesian_2d(start_s..start_s + report.timeline.len() as f64, 0.0..top)?;
    let format_label = |value: &f64| format!("{value:.0}");
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.08))
        .label_style((FONT, 15))
        .x_label_formatter(&format_label)
        .y_label_formatter(&format_label)
        .x_desc("time (s)")
        .y_desc(axis_label)
        .draw()?;
    for (index, fault) in report.faults.iter().filter(|fault| fault.status == CheckStatus::Passed).enumerate() {
        let corners = [(fault.at_s, 0.0), (fault.at_s + fault.duration_s.max(0.3), top)];
        chart.draw_series([Rectangle::new(corners, RED.mix(0.08).filled())])?;
        chart.draw_series([Text::new(
            fault.name.clone(),
            (fault.at_s, top * (0.98 - 0.06 * (index % 2) as f64)),
            (FONT, 14),
        )])?;
    }
    for (&(label, get_value), color) in lines.iter().zip(COLORS) {
        let points =
            report.timeline.iter().filter_map(|point| Some((point.time_s as f64 + 0.5, get_value(point)?.min(top))));
        let style = color.stroke_width(2);
        chart
            .draw_series(LineSeries::new(points, style))?
            .label(label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperRight)
        .label_font((FONT, 14))
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(())
}

//! The figures of each month, as a table and as plots.

use std::fmt::Write;

use super::month::Month;

/// A figure's heading, its decimals, and how to get it.
type Column = (&'static str, usize, fn(&Month) -> f64);

const COLUMNS: [Column; 18] = [
    ("appended, TB", 1, |it| it.appended_tb),
    ("stored, TB", 1, |it| it.stored_tb),
    ("write amplification", 2, |it| it.bill.amplification.iter().sum()),
    ("requests, $", 0, |it| it.bill.dollars.iter().sum()),
    ("PUTs and LISTs, millions", 0, |it| it.bill.million_puts),
    ("GETs, millions", 0, |it| it.bill.million_gets),
    ("stream objects, millions", 0, |it| it.million_stream_objects),
    ("in runs, GB", 0, |it| it.in_runs_gb),
    ("directories, GB", 1, |it| it.directories_gb),
    ("a writer's indexes, MB", 1, |it| it.indexes_mb),
    ("memory as run, MB", 1, |it| it.memory_mb),
    ("manifest rows", 0, |it| it.manifest_rows),
    ("runs of a shard", 1, |it| it.runs_per_shard),
    ("longest dead, hours", 1, |it| it.dead_for_hours),
    ("failover, ms", 0, |it| it.failover_ms),
    ("first chunk p50, ms", 0, |it| it.first_chunk_p50_ms),
    ("first chunk p99, ms", 0, |it| it.first_chunk_p99_ms),
    ("slowest listing page, ms", 0, |it| it.listing_max_ms),
];

/// A line for each figure, and a column for each month.
pub fn table(months: &[Month]) -> String {
    let numbers = String::from_iter((1..=months.len()).map(|number| format!("{number:>8}")));
    let lines = COLUMNS.map(|(heading, decimals, figure)| {
        let cells = months.iter().map(|month| format!("{:>8.decimals$}", figure(month)));
        format!("{heading:<26}{}\n", String::from_iter(cells))
    });
    format!("{:<26}{numbers}\n{}", "month", lines.concat())
}

/// An SVG image with a plot for each figure. The `baseline` is drawn behind it, in grey.
pub fn plots(months: &[Month], baseline: &[Month]) -> String {
    const PER_ROW: usize = 3;
    const CELL: (usize, usize) = (280, 130);
    const PLOT: (f64, f64) = (190.0, 80.0);
    let (width, height) = (CELL.0 * PER_ROW, CELL.1 * COLUMNS.len().div_ceil(PER_ROW));
    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {width} {height}' \
         font-family='sans-serif' font-size='11'>\n<rect width='100%' height='100%' fill='white'/>\n"
    );
    let last = months.len().max(baseline.len());
    let (right, bottom) = PLOT;
    for (at, (heading, decimals, figure)) in COLUMNS.into_iter().enumerate() {
        let top = months.iter().chain(baseline).map(figure).fold(f64::MIN_POSITIVE, f64::max);
        let (x, y) = (at % PER_ROW * CELL.0 + 30, at / PER_ROW * CELL.1 + 28);
        let _ = writeln!(
            svg,
            "<g transform='translate({x} {y})'><text y='-10' font-weight='bold'>{heading}</text>\
             <path d='M0 0V{bottom}H{right}' fill='none' stroke='#ccc'/>\
             <g fill='#666' transform='translate(0 {bottom})'><text x='-12' y='4'>0</text>\
             <text y='14'>month 1</text><text x='{right}' y='14' text-anchor='end'>{last}</text></g>"
        );
        for (series, colour) in [(baseline, "#999"), (months, "#1565c0")] {
            let Some(end) = series.last().map(figure) else { continue };
            let y = |value: f64| bottom * (1.0 - value / top);
            let x = |at: usize| right * at as f64 / (last - 1).max(1) as f64;
            let point = |(at, month)| format!("{:.0},{:.1} ", x(at), y(figure(month)));
            let points = String::from_iter(series.iter().enumerate().map(point));
            // The two labels lean apart, so that both can be read where the lines meet.
            let is_upper =
                [baseline, months].iter().filter_map(|it| it.last()).all(|it| figure(it) <= end);
            let label_y = y(end) + if is_upper { 0.0 } else { 10.0 };
            let _ = writeln!(
                svg,
                "<polyline points='{points}' fill='none' stroke='{colour}' stroke-width='2'/>\
                 <text x='{}' y='{label_y:.0}' fill='{colour}'>{end:.decimals$}</text>",
                right + 5.0
            );
        }
        svg += "</g>\n";
    }
    svg + "</svg>\n"
}

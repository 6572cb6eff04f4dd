//! The doctor's report, as text.

use std::time::Duration;

use indicatif::HumanBytes;
use lockstep_protocol::{Bandwidth, CheckupStep, Exchange, Measurements, Times};

use super::Report;
use crate::display::table;

pub(super) fn of(report: &Report) -> String {
    let (mut facts, mut rows) = (Vec::new(), Vec::new());
    if let Some(store) = &report.store {
        facts.push("store: its create is atomic".to_owned());
        rows.extend(row("small write, from here", store.small_writes));
        rows.extend(row("small read, from here", store.small_reads));
    }
    if let Some(cluster) = &report.cluster {
        describe(cluster, &mut facts, &mut rows);
    }
    if !report.unfinished.is_empty() {
        facts.push(format!("not finished: {}", report.unfinished.join(", ")));
    }
    let times = if rows.is_empty() { String::new() } else { table("\tMEAN\tMEDIAN\tWORST\tTIMES", rows) };
    let problems: Vec<String> =
        report.problems.iter().map(|problem| format!("PROBLEM: {}", problem.text)).collect();
    let verdict = if report.healthy { "All is well.".to_owned() } else { problems.join("\n") };
    let parts = [facts.join("\n"), times, verdict];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("\n\n")
}

pub(super) fn step(step: CheckupStep) -> String {
    match step {
        CheckupStep::Links => "trying each worker's links and store".to_owned(),
        CheckupStep::Barrier => "timing a barrier".to_owned(),
        CheckupStep::Exchange { bytes } => format!("timing an exchange of {}", HumanBytes(bytes)),
        CheckupStep::Store => "timing the store".to_owned(),
    }
}

fn describe(cluster: &Measurements, facts: &mut Vec<String>, rows: &mut Vec<String>) {
    if let Some(store) = &cluster.store {
        let rate =
            |it: Bandwidth| format!("{}/s (over {})", HumanBytes(it.bytes_per_second), HumanBytes(it.bytes));
        facts.push(format!(
            "store: the workers together write {} and read {}",
            rate(store.writing),
            rate(store.reading)
        ));
        rows.extend(row("small write, from workers", store.small_writes));
        rows.extend(row("small read, from workers", store.small_reads));
    }
    let Measurements { workers, most_links, .. } = cluster;
    let how = if cluster.exchange == Exchange::Direct { "direct" } else { "relayed" };
    facts.push(format!(
        "links: all carried data; {workers} workers, {how} exchange, at most {most_links} links each"
    ));
    rows.extend(row("barrier", cluster.barrier));
    for exchange in &cluster.exchanges {
        let (bytes, sent) = (HumanBytes(exchange.bytes), HumanBytes(exchange.sent_bytes));
        let rate = HumanBytes((exchange.sent_bytes as f64 / exchange.times.mean_seconds) as u64);
        let times = row(&format!("exchange of {bytes}"), Some(exchange.times));
        rows.extend(times.map(|times| format!("{times}\ta worker sends {sent}, at {rate}/s")));
    }
}

fn row(label: &str, times: Option<Times>) -> Option<String> {
    let Times { count, mean_seconds, median_seconds, worst_seconds } = times?;
    let [mean, median, worst] = [mean_seconds, median_seconds, worst_seconds].map(Duration::from_secs_f64);
    Some(format!("{label}\t{mean:.2?}\t{median:.2?}\t{worst:.2?}\t{count}"))
}

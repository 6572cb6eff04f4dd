//! The doctor's report, as text.

use std::time::Duration;

use indicatif::HumanBytes;
use lockstep_protocol::{Bandwidth, CheckupStep, Comparison, Exchange, MachineFault, Measurements, Times};

use super::report::Report;
use crate::display::table;

const MOST_NAMES: usize = 4;

pub(super) fn of(report: &Report) -> String {
    let (mut facts, mut rows) = (Vec::new(), Vec::new());
    if let Some(store) = &report.store {
        facts.push("store: its create is atomic".to_owned());
        rows.extend(row("small write, from here", store.small_writes));
        rows.extend(row("small read, from here", store.small_reads));
    }
    if let Some(log) = &report.log {
        let (entries, repaired) = (log.scrubbed_entries, log.repaired_files);
        facts.push(format!("log: the leader has scrubbed {entries} entries, and repaired {repaired} files"));
    }
    if let Some(cluster) = &report.cluster {
        describe(cluster, &mut facts, &mut rows);
    }
    if let Some(share) = report.retransmitted_share {
        facts
            .push(format!("links: {:.2}% of the packets between machines were retransmitted", 100.0 * share));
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

pub(super) fn machine(fault: &MachineFault) -> String {
    let slow = |verb, it: Comparison| {
        let [measured, typical] = [it.measured, it.typical].map(|rate| HumanBytes(rate as u64));
        format!("it {verb} only {measured}/s (typical: {typical}/s)")
    };
    let lossy = |way, it: Comparison| {
        let [measured, typical] = [it.measured, it.typical].map(|share| 100.0 * share);
        format!("{measured:.1}% of the packets {way} it were retransmitted (typical: {typical:.1}%)")
    };
    let symptoms = [
        fault.lossy_in.map(|it| lossy("to", it)),
        fault.lossy_out.map(|it| lossy("from", it)),
        fault.slow_in.map(|it| slow("receives", it)),
        fault.slow_out.map(|it| slow("sends", it)),
    ];
    let kind = match (fault.slow_in.or(fault.slow_out), fault.lossy_in.or(fault.lossy_out)) {
        (Some(_), Some(_)) => "slow and lossy",
        (Some(_), None) => "slow",
        (None, _) => "lossy",
    };
    format!(
        "the network link of machine {} ({}) is {kind}: {}; check its interface, cable and switch port, and what else \
         runs on it",
        fault.machine,
        names(&fault.workers),
        Vec::from_iter(symptoms.into_iter().flatten()).join(", and ")
    )
}

pub(super) fn names(workers: &[String]) -> String {
    match workers.split_at(workers.len().min(MOST_NAMES)) {
        (named, []) => named.join(", "),
        (named, rest) => format!("{} and {} more", named.join(", "), rest.len()),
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

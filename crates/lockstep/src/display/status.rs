//! A job's status, as text.

use indicatif::{HumanBytes, HumanCount};
use lockstep_protocol::{Exchange, JobState, JobStatus, ListedIds, MemberStatus, OptionValue, Seconds};

use super::{moment, state_and_reason, superstep, table, unsaved};

/// For a job that is done: where its time went.
pub fn summary(status: &JobStatus) -> String {
    let headline = format!("{} is done in {:.2} s", status.program, status.seconds.total);
    table(&headline, facts(status).iter().map(|fact| format!("  {fact}")))
}

pub fn job_text(status: &JobStatus) -> String {
    let headline = format!("job {} ({}) is {}", status.job, status.program, state_and_reason(status));
    let checkpoint = status.checkpoint_superstep.map_or("none".into(), |at| format!("at superstep {at}"));
    let on_peers =
        status.peer_checkpoint_superstep.map(|at| format!(" in the store, and at {at} on the workers"));
    let checkpoint = checkpoint + &on_peers.unwrap_or_default();
    let position =
        format!("superstep\t{}; last checkpoint {checkpoint}{}", superstep(status), unsaved(status));
    let facts = request(status).into_iter().chain([position]).chain(facts(status));
    let text = table(&headline, facts.map(|fact| format!("  {fact}")));
    let text = status.reading.sentences().iter().fold(text, |text, sentence| format!("{text}\n  {sentence}"));
    if status.workers.is_empty() {
        return text;
    }
    let members = status.workers.iter().map(|member| {
        format!(
            "{}\t{}\t{}\t{}\t{}",
            member.name,
            HumanCount(member.vertices),
            HumanCount(member.edges),
            HumanBytes(member.network_bytes),
            HumanBytes(member.peak_memory_bytes)
        )
    });
    format!("{text}\n\n{}", table("WORKER\tVERTICES\tEDGES\tSENT\tPEAK MEMORY", members))
}

/// What was asked for and when, in the form of [`facts`]. Options that are unset or off are left out.
fn request(status: &JobStatus) -> [String; 4] {
    let options = Vec::from_iter(status.options.iter().filter_map(|(name, value)| match value {
        None | Some(OptionValue::Flag(false)) => None,
        Some(value) => Some(format!("{name}={value}")),
    }));
    [
        format!("submitted\t{}", moment(status.submitted_unix_seconds)),
        format!("input\t{}", status.input),
        format!("output\t{}", status.output),
        format!("options\t{}", options.join(" ")),
    ]
}

/// Says how the workers reach each other, unless they simply do so directly within one machine.
fn exchange(status: &JobStatus) -> Option<String> {
    let between = HumanBytes(status.network_bytes_between_machines);
    match status.exchange? {
        Exchange::Direct if between.0 == 0 => None,
        Exchange::Direct => Some(format!("exchange\tdirect\t{between} sent between machines")),
        Exchange::Relayed => Some(format!(
            "exchange\trelayed\t{between} sent between machines, in {} rows",
            status.exchange_rows
        )),
    }
}

/// Each is a label and a text, with a tab between.
fn facts(status: &JobStatus) -> Vec<String> {
    let Seconds { queued, compute, recovery, write, .. } = status.seconds;
    let (vertices, edges) = (HumanCount(status.vertices), HumanCount(status.edges));
    let (messages, sent) = (HumanCount(status.messages_sent), HumanBytes(status.network_bytes));
    let peak = HumanBytes(status.workers.iter().map(|member| member.peak_memory_bytes).sum());
    let mut facts = vec![format!("queue\t{queued:.2} s")];
    if status.state == JobState::Queued {
        return facts;
    }
    facts.push(format!("load\t{:.2} s\t{vertices} vertices, {edges} edges", status.seconds.loading()));
    if status.phases.supersteps > 0.0 {
        let superstep = status.superstep;
        facts.push(format!(
            "compute\t{compute:.2} s\t{messages} messages by superstep {superstep}, {sent} sent"
        ));
    }
    facts.extend(status.converged.map(|has| match has {
        true => "tolerance\treached".to_owned(),
        false => "tolerance\tNOT reached in the iterations that were given".to_owned(),
    }));
    if status.missing_seeds.count > 0 {
        facts.push(format!("seeds\tskipped {}", status.missing_seeds));
    }
    for (option, listed) in [("within", status.subgraph.within), ("without", status.subgraph.without)] {
        let describe = |it: ListedIds| {
            format!("{option}\t{} of its {} ids were vertices", HumanCount(it.vertices), HumanCount(it.ids))
        };
        facts.extend(listed.map(describe));
    }
    facts.extend(exchange(status));
    if status.attempt.0 > 1 {
        let (attempts, redone) = (status.attempt, counted(status.supersteps_redone, "superstep"));
        let replayed = match status.supersteps_replayed {
            0 => String::new(),
            replayed => format!(", {replayed} of them only by the lost share"),
        };
        facts.push(format!("recovery\t{recovery:.2} s\t{attempts} attempts, {redone} redone{replayed}"));
    }
    if status.moves > 0 {
        facts.push(format!("moves\t{}", status.moves));
    }
    let rows = status.rows.map_or(String::new(), |rows| format!("\t{} rows", HumanCount(rows)));
    facts.push(format!("write\t{write:.2} s{rows}"));
    facts
        .push(format!("memory\t{peak} at the peak, over {}", counted(status.workers.len() as u64, "worker")));
    let on_scratch = |bytes: fn(&MemberStatus) -> u64| HumanBytes(status.workers.iter().map(bytes).sum());
    let (scratch, peak) = (on_scratch(|it| it.scratch_bytes), on_scratch(|it| it.peak_scratch_bytes));
    let now = if status.state.has_ended() { String::new() } else { format!(", {scratch} now") };
    facts.push(format!("scratch\t{peak} at the peak{now}"));
    facts.extend(status.bottleneck.map(|it| format!("bottleneck\tthe {}", format!("{it:?}").to_lowercase())));
    if status.spilled_bytes > 0 {
        facts.push(format!("spilled\t{}", HumanBytes(status.spilled_bytes)));
    }
    facts
}

fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

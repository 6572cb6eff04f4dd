//! What a reader without the token is shown: nothing that may have been taken from a file.
//!
//! A job reads whatever its input's folder holds or links to, with the rights of the cluster's user. Other users of
//! the machine may be able to put a link there, and can read the API on loopback.
//!
//! A status and a history are built field by field, so a new field does not compile until somebody has decided on it.

use lockstep_protocol::{
    Audience, ChosenColumn, HistoryEvent, JobError, JobHistory, JobStatus, MissingIds, Reading, Reply, Span,
};

const WITHHELD: &str =
    "the reason may quote the job's files; see `lockstep status`, or give the token at /login";

pub(super) fn without_content(mut reply: Reply) -> Reply {
    let withhold = |status: &mut JobStatus| *status = public_status(std::mem::take(status));
    match &mut reply {
        Reply::Job { status, .. } => withhold(status),
        Reply::Cluster { status, .. } => status.jobs.iter_mut().for_each(withhold),
        Reply::History { history, .. } => **history = public_history(std::mem::take(history)),
        _ => {}
    }
    reply
}

fn public_reason(reason: String, audience: Audience) -> String {
    if audience == Audience::Anyone { reason } else { WITHHELD.to_owned() }
}

fn public_column(ChosenColumn { role, position, .. }: ChosenColumn) -> ChosenColumn {
    // The name of a file may be a line of a list.
    ChosenColumn { role, file: String::new(), position, name: None }
}

fn public_status(status: JobStatus) -> JobStatus {
    JobStatus {
        job: status.job,
        key: status.key,
        program: status.program,
        input: status.input,
        output: status.output,
        options: status.options,
        state: status.state,
        reason: status.reason.map(|reason| public_reason(reason, status.reason_audience)),
        reason_audience: status.reason_audience,
        submitted_unix_seconds: status.submitted_unix_seconds,
        ended_unix_seconds: status.ended_unix_seconds,
        attempt: status.attempt,
        moves: status.moves,
        superstep: status.superstep,
        last_superstep: status.last_superstep,
        seconds_left: status.seconds_left,
        checkpoint_superstep: status.checkpoint_superstep,
        peer_checkpoint_superstep: status.peer_checkpoint_superstep,
        supersteps_redone: status.supersteps_redone,
        loaded_fraction: status.loaded_fraction,
        input_bytes_read: status.input_bytes_read,
        reading: Box::new(Reading {
            columns: status.reading.columns.into_iter().map(public_column).collect(),
            ..Reading::default()
        }),
        vertices: status.vertices,
        edges: status.edges,
        rows: status.rows,
        output_digest: status.output_digest,
        aggregators: Default::default(),
        string_aggregators: Vec::new(),
        converged: status.converged,
        missing_seeds: MissingIds { count: status.missing_seeds.count, examples: Vec::new() },
        messages_sent: status.messages_sent,
        messages_received: status.messages_received,
        network_bytes: status.network_bytes,
        network_bytes_between_machines: status.network_bytes_between_machines,
        spilled_bytes: status.spilled_bytes,
        bottleneck: status.bottleneck,
        exchange: status.exchange,
        exchange_rows: status.exchange_rows,
        seconds: status.seconds,
        phases: status.phases,
        saving: status.saving,
        workers: status.workers,
        build: status.build,
        checkup: status.checkup,
    }
}

fn public_history(history: JobHistory) -> JobHistory {
    let public = |reason| public_reason(reason, history.reason_audience);
    let aggregators = |all| if history.aggregator_audience == Audience::Anyone { all } else { Vec::new() };
    JobHistory {
        engine: history.engine,
        barrier: history.barrier,
        first_error: history.first_error.map(|error| JobError { message: public(error.message), ..error }),
        reason_audience: history.reason_audience,
        aggregator_audience: history.aggregator_audience,
        aggregator_names: aggregators(history.aggregator_names),
        supersteps: history
            .supersteps
            .into_iter()
            .map(|span| Span { aggregators: aggregators(span.aggregators), ..span })
            .collect(),
        events: history
            .events
            .into_iter()
            .map(|event| HistoryEvent { reason: event.reason.map(public), ..event })
            .collect(),
        events_dropped: history.events_dropped,
        workers: history.workers,
    }
}

//! What a reader without the token is shown: nothing that may have been taken from a file.
//!
//! A job reads whatever its input's folder holds or links to, with the rights of the cluster's user. Other users of
//! the machine may be able to put a link there, and can read the API on loopback.
//!
//! Every reply is built field by field, down to the structs within it, so a new field does not compile until somebody has decided on it.

use lockstep_protocol::{
    Audience, BarrierStatus, ChosenColumn, ClusterStatus, HistoryEvent, JobError, JobHistory, JobStatus,
    MachineHistory, MemberHistory, MemberStatus, MissingIds, OlderJobs, Phases, Reading, Refusal, Reply,
    Saving, Seconds, Span, Usage, WorkerBuild, WorkerStatus,
};

const WITHHELD: &str =
    "the reason may quote the job's files; see `lockstep status`, or give the token at /login";

/// Names every field of a struct, and so declares all of them public.
macro_rules! all_public {
    ($value:expr => $kind:ident { $($field:ident),* $(,)? }) => {{
        let value = $value;
        $kind { $($field: value.$field),* }
    }};
}

pub(super) fn without_content(reply: Reply) -> Reply {
    match reply {
        Reply::Job { status, in_doubt } => Reply::Job { status: Box::new(public_status(*status)), in_doubt },
        Reply::Cluster { status, in_doubt } => Reply::Cluster { status: public_cluster(status), in_doubt },
        Reply::History { history, in_doubt } => {
            Reply::History { history: Box::new(public_history(*history)), in_doubt }
        }
        // A question is refused only for the store's trouble.
        Reply::NotLeader | Reply::NoSuchJob | Reply::Refused(..) => reply,
        _ => Reply::Refused(Refusal::Other, WITHHELD.to_owned()),
    }
}

fn public_cluster(cluster: ClusterStatus) -> ClusterStatus {
    let worker = |it: WorkerStatus| all_public!(it => WorkerStatus { name, address, machine, threads, memory_bytes, build, job });
    let refused = |it: WorkerBuild| all_public!(it => WorkerBuild { name, build });
    ClusterStatus {
        build: cluster.build,
        workers: cluster.workers.into_iter().map(worker).collect(),
        refused_workers: cluster.refused_workers.into_iter().map(refused).collect(),
        workers_before_migration: cluster.workers_before_migration,
        jobs: cluster.jobs.into_iter().map(public_status).collect(),
        older_jobs: all_public!(cluster.older_jobs => OlderJobs { done, failed, cancelled, last_failure_unix_seconds }),
        peak_store_transfers: cluster.peak_store_transfers,
        coordinator: all_public!(cluster.coordinator => Usage { cpu_seconds, peak_memory_bytes }),
        // It names the store.
        log: lockstep_protocol::LogHealth { first_loss: None, ..cluster.log },
    }
}

fn public_member(member: MemberStatus) -> MemberStatus {
    all_public!(member => MemberStatus {
        name, machine, vertices, edges, network_bytes, network_bytes_between_machines, peak_memory_bytes, links,
        supersteps, superstep_seconds, computing_seconds, disk_seconds, scratch_bytes, peak_scratch_bytes,
    })
}

fn public_saving(saving: Saving, audience: Audience) -> Saving {
    Saving {
        obstacle: saving.obstacle.map(|reason| public_reason(reason, audience)),
        survives: saving.survives,
        graph_bytes: saving.graph_bytes,
        checkpoints: saving.checkpoints,
        checkpoint_bytes: saving.checkpoint_bytes,
        checkpoint_seconds: saving.checkpoint_seconds,
        newest_at_seconds: saving.newest_at_seconds,
        peak_bytes_per_second: saving.peak_bytes_per_second,
        peak_writers: saving.peak_writers,
    }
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
        compiled: status.compiled,
        remarks: Box::default(),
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
        supersteps_replayed: status.supersteps_replayed,
        loaded_fraction: status.loaded_fraction,
        input_bytes_read: status.input_bytes_read,
        reading: Box::new(Reading {
            columns: status.reading.columns.into_iter().map(public_column).collect(),
            ..Reading::default()
        }),
        vertices: status.vertices,
        edges: status.edges,
        rows: status.rows,
        text_columns: Vec::new(),
        output_digest: status.output_digest,
        aggregators: Default::default(),
        string_aggregators: Vec::new(),
        converged: status.converged,
        subgraph: status.subgraph,
        missing_seeds: MissingIds { count: status.missing_seeds.count, examples: Vec::new() },
        messages_sent: status.messages_sent,
        messages_received: status.messages_received,
        network_bytes: status.network_bytes,
        network_bytes_between_machines: status.network_bytes_between_machines,
        spilled_bytes: status.spilled_bytes,
        bottleneck: status.bottleneck,
        exchange: status.exchange,
        exchange_rows: status.exchange_rows,
        seconds: all_public!(status.seconds => Seconds { total, load, queued, compute, recovery, write }),
        phases: all_public!(status.phases => Phases {
            link, read_saved, read, survey, regions, shuffle, build, plan, restore, supersteps, final_checkpoint,
            stage_parts, publish,
        }),
        saving: public_saving(status.saving, status.reason_audience),
        workers: status.workers.into_iter().map(public_member).collect(),
        build: status.build,
        // A checkup reads no file of a user.
        checkup: status.checkup,
    }
}

fn public_history(history: JobHistory) -> JobHistory {
    let public = |reason| public_reason(reason, history.reason_audience);
    let aggregators = |all| if history.aggregator_audience == Audience::Anyone { all } else { Vec::new() };
    JobHistory {
        engine: history.engine,
        barrier: history.barrier.map(|it| all_public!(it => BarrierStatus { waiting_for, seconds })),
        first_error: history.first_error.map(|error| JobError {
            message: public(error.message),
            at_seconds: error.at_seconds,
            superstep: error.superstep,
        }),
        reason_audience: history.reason_audience,
        aggregator_audience: history.aggregator_audience,
        aggregator_names: aggregators(history.aggregator_names),
        supersteps: history
            .supersteps
            .into_iter()
            .map(|span| Span {
                aggregators: aggregators(span.aggregators),
                attempt: span.attempt,
                first: span.first,
                count: span.count,
                computing_seconds: span.computing_seconds,
                network_seconds: span.network_seconds,
                waiting_seconds: span.waiting_seconds,
                slowest_computing_seconds: span.slowest_computing_seconds,
                active_vertices: span.active_vertices,
                messages: span.messages,
                network_bytes: span.network_bytes,
            })
            .collect(),
        events: history
            .events
            .into_iter()
            .map(|event| HistoryEvent {
                reason: event.reason.map(public),
                kind: event.kind,
                at_seconds: event.at_seconds,
                attempt: event.attempt,
                superstep: event.superstep,
                state: event.state,
                to_superstep: event.to_superstep,
                lost: event.lost,
            })
            .collect(),
        events_dropped: history.events_dropped,
        workers: history.workers.into_iter().map(public_member_history).collect(),
        machines: history.machines.into_iter().map(public_machine_history).collect(),
    }
}

fn public_machine_history(machine: MachineHistory) -> MachineHistory {
    all_public!(machine => MachineHistory { name, workers, awaited_seconds, work, slowness })
}

fn public_member_history(member: MemberHistory) -> MemberHistory {
    all_public!(member => MemberHistory {
        name, is_lost, vertices, edges, network_bytes, computing_seconds, network_seconds, waiting_seconds,
        memory_bytes, peak_memory_bytes, memory_limit_bytes,
    })
}

//! Decides whether the members can search whole copies of the graph, and with how many threads each.

use std::fs::File;

use lockstep_net::Mesh;

use super::answers::Answer;
use super::dijkstra::Dijkstra;
use super::findings::Findings;
use super::replica::{Replica, ReplicaKey};
use super::replicate::Replication;
use super::whole::Whole;
use crate::{Error, Result};

/// One search of a divided graph is thought to take as long as one of the whole graph, if so many members share it.
const MEMBERS_A_SEARCH: usize = 8;
/// An answer takes its size this many times, with its copy in a snapshot.
const ANSWER_COPIES: u64 = 2;

/// What a member has for a copy of the whole graph.
pub struct ReplicaRoom<'a> {
    /// A replica is made in this file, which is in memory.
    pub file: &'a File,
    /// Either all members have one from an earlier job, or none has.
    pub kept: Option<Replica>,
    /// This is there if the worker will keep the file after the job.
    pub key: Option<ReplicaKey>,
    /// This much memory is free, if any replica that is kept is not counted.
    pub free_bytes: u64,
    /// This is there if the graph cannot stay divided. It makes so many bytes free, or fails.
    pub insist: Option<&'a dyn Fn(u64) -> Result<()>>,
}

/// Returns `None` if the graph is to stay divided. All members call this together.
pub(super) fn start_whole(mesh: &Mesh, findings: &Findings, room: ReplicaRoom) -> Result<Option<Whole>> {
    let Findings { plan, routes, query, .. } = findings;
    let (searches, is_kept) = (query.sources.len(), mesh.all_reduce(room.key.is_some(), |a, b| a && b)?);
    let pays = is_kept || searches > 1 && searches * MEMBERS_A_SEARCH >= mesh.members();
    if room.insist.is_none() && !pays {
        return Ok(None);
    }
    let replication = match room.kept {
        Some(_) => None,
        None => Replication::new(mesh, plan, routes.has_paths, is_kept)?,
    };
    let (replica_bytes, working_bytes) = match (&room.kept, &replication) {
        (Some(kept), _) => (kept.file_bytes(), 0),
        (_, Some(replication)) => (replication.head.file_bytes(), replication.working_bytes),
        _ => return Ok(None),
    };
    let thread_bytes = Dijkstra::bytes(plan.vertices, routes.has_paths).max(1);
    let least_bytes = replica_bytes + thread_bytes.max(working_bytes);
    let answer_bytes = query.own_rows(plan).saturating_mul(ANSWER_COPIES * size_of::<Answer>() as u64);
    // Nothing tells how far searches with a limit reach, or how long paths are. Those get at least as much room as the graph.
    let answer_bytes = match (routes.has_paths, routes.metric.max_distance.is_finite()) {
        (true, _) => answer_bytes.saturating_add(replica_bytes),
        (false, true) => answer_bytes.min(2 * least_bytes),
        (false, false) => answer_bytes,
    };
    let threads = match room.free_bytes.saturating_sub(answer_bytes).checked_sub(least_bytes) {
        Some(spare_bytes) => (1 + spare_bytes / thread_bytes).min(rayon::current_num_threads() as u64),
        None => room.insist.map_or(Ok(0), |insist| insist(least_bytes).map(|()| 1))?,
    };
    let mut threads = mesh.all_gather(threads as u32)?;
    if threads.contains(&0) {
        return match room.kept {
            Some(_) => Err(Error::broken("the kept graph has left this job no room, and gives way")),
            None => Ok(None),
        };
    }
    let mut unassigned = searches as u32;
    for threads in &mut threads {
        *threads = unassigned.min(*threads);
        unassigned -= *threads;
    }
    let receivers = if is_kept { mesh.members() } else { threads.iter().filter(|&&it| it > 0).count() };
    let replica = match replication {
        Some(replication) => {
            replication.run(receivers, room.file, room.key.filter(|_| is_kept).unwrap_or(0))?
        }
        None => room.kept,
    };
    Whole::new(mesh, findings, replica, threads).map(Some)
}

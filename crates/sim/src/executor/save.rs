//! The graph and checkpoints in the store: uploaded behind the computation, and read when not in memory.

use std::rc::Rc;

use lockstep_control::io::StoreCall;
use lockstep_protocol::{FailureReason, PartitionId, ResumeFrom, SavedFile, SegmentToRead};
use lockstep_recovery::{Member, Need, Upload};
use lockstep_store::Error as StoreError;

use super::error::of_store;
use super::{Assignment, ControlChannel, Error, Event, Result};
use crate::coverage::Seen;
use crate::graph::{File, Graph, Vertex};
use crate::world::{queues, storage};

/// The uploading thread, which ends with the attempt.
pub async fn run_uploads(assignment: Rc<Assignment>, graph: Graph) {
    while let Some(Upload { path, partitions }) = assignment.next(Member::poll_upload).await {
        let vertices = partitions.iter().map(|&(_, id)| graph.initial(id)).collect();
        let event = upload(&assignment, path, &File { superstep: 0, vertices }).await.map(Event::GraphSaved);
        match event {
            Ok(event) => assignment.tell(event),
            Err(Error::FailureReason(failure)) => return assignment.tell(Event::GaveUp(failure)),
            Err(_) => {}
        }
    }
}

async fn upload(assignment: &Assignment, path: String, file: &File) -> Result<SavedFile> {
    let ControlChannel { process, resources, .. } = &*assignment.control_channel;
    let put = async || {
        process.world.send_file(process, &[], queues::UPLOAD_BYTES).await;
        let call = StoreCall::Put(file.encode().into());
        storage::call(process, &resources.store_url, &path, call).await.map_err(of_store)
    };
    assignment.retry(Need::Background, async || assignment.with_permit(put).await).await?;
    Ok(SavedFile { path, partitions: file.partitions(), bytes: 1 })
}

/// Returns those of the `missing` partitions that are saved and sound.
pub async fn read_graph(
    assignment: &Assignment,
    missing: &[PartitionId],
    files: &[SavedFile],
) -> Result<Vec<PartitionId>> {
    let mut found = Vec::new();
    for file in read(assignment, files).await? {
        match file {
            Some(file) => {
                found.extend(file.vertices.iter().map(|it| it.id).filter(|id| missing.contains(id)))
            }
            None => assignment.control_channel.process.world.see(Seen::DamagedGraphRead),
        }
    }
    Ok(found)
}

/// Reads this member's part of a checkpoint from the workers, and from the store what they cannot give.
pub async fn fetch(
    assignment: &Assignment,
    ResumeFrom { checkpoint, segments }: &ResumeFrom,
) -> Result<File> {
    let ControlChannel { process, disk, .. } = &*assignment.control_channel;
    let (mut vertices, mut stored) = (Vec::new(), Vec::new());
    for SegmentToRead { rank, partitions, sources } in segments {
        let content = disk.fetch(process, checkpoint.segment(*rank), sources).await;
        assignment.check()?;
        match (content, sources.stored.clone()) {
            (Some(content), _) => vertices.extend(&content.vertices),
            (None, Some(path)) => stored.push(SavedFile { path, partitions: partitions.clone(), bytes: 1 }),
            (None, None) => {
                return Err(Error::FailureReason(FailureReason::SegmentUnreadable(format!(
                    "no source has segment {rank}"
                ))));
            }
        }
    }
    process.world.see(if stored.is_empty() { Seen::RestoredFromMemory } else { Seen::RestoredFromStore });
    let damaged = || {
        Error::FailureReason(FailureReason::CheckpointDamaged("a file is missing or truncated".to_owned()))
    };
    for file in read(assignment, &stored).await? {
        vertices.extend(file.ok_or_else(damaged)?.vertices);
    }
    let find = |id| vertices.iter().find(|vertex: &&Vertex| vertex.id == id).copied().ok_or_else(damaged);
    Ok(File {
        superstep: checkpoint.superstep,
        vertices: assignment.partitions().map(find).collect::<Result<_>>()?,
    })
}

/// A damaged file gives `None`.
async fn read(assignment: &Assignment, files: &[SavedFile]) -> Result<Vec<Option<File>>> {
    let ControlChannel { process, resources, .. } = &*assignment.control_channel;
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let get_all = async || {
        let mut contents = Vec::new();
        for file in files {
            assignment.check()?;
            contents.push(match storage::get(process, &resources.store_url, &file.path).await {
                Err(StoreError::NotFound(_)) => None,
                bytes => File::decode(&bytes.map_err(of_store)?),
            });
        }
        Ok(contents)
    };
    assignment.retry(Need::Essential, async || assignment.with_permit(get_all).await).await
}

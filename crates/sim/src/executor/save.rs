//! The graph and checkpoints in the store: uploaded behind the computation, and read when not in memory.

use std::cell::Cell;
use std::rc::Rc;

use lockstep_control::io::StoreCall;
use lockstep_protocol::{Checkpoint, CheckpointId, CheckpointPart, PartitionId, SavedFile, Trouble};
use lockstep_store::Error as StoreError;

use super::assignment::Need;
use super::attempt::of_store;
use super::{Assignment, Error, Line, Result};
use crate::coverage::Seen;
use crate::graph::{File, Graph};
use crate::world::{millis, storage};

/// So that a member saves several files, and an interrupted save leaves some of them.
const GRAPH_FILE_PARTITIONS: usize = 12;

type Unsaved = Vec<(PartitionId, Rc<Cell<bool>>)>;
type Taken = (CheckpointId, Rc<File>);

/// Holds the newest snapshot that is not yet on its way.
#[derive(Clone, Default)]
pub struct Saver(Rc<Cell<Option<Taken>>>);

impl Saver {
    pub fn start(assignment: &Rc<Assignment>, graph: Graph, unsaved: Unsaved) -> Saver {
        let saver = Saver::default();
        let (snapshots, own) = (saver.clone(), assignment.clone());
        assignment.line.process.spawn(async move {
            if save_graph(&own, graph, unsaved).await.is_ok() {
                while snapshots.save_next(&own).await.is_ok() {}
            }
        });
        saver
    }

    pub fn save(&self, id: CheckpointId, snapshot: Rc<File>) {
        self.0.set(Some((id, snapshot)));
    }

    async fn save_next(&self, assignment: &Assignment) -> Result<()> {
        let (id, snapshot) = assignment.wait_for(|| self.0.take()).await?;
        let path = format!("{}/{}", id.folder(&assignment.line.job.folder), assignment.rank);
        assignment.is_saving_checkpoint.set(true);
        let file = upload(assignment, path, &snapshot).await?;
        assignment.is_saving_checkpoint.set(false);
        assignment.line.process.world.see(Seen::CheckpointFileSaved);
        let part = CheckpointPart { superstep: id.superstep, file, cost: millis(5) };
        assignment.announce(|progress| progress.checkpoint = Some(part));
        Ok(())
    }
}

async fn save_graph(assignment: &Assignment, graph: Graph, unsaved: Unsaved) -> Result<()> {
    for batch in unsaved.chunks(GRAPH_FILE_PARTITIONS) {
        let path = format!("{}/graph/{}-{}", assignment.line.job.folder, assignment.plan.attempt, batch[0].0);
        let vertices = batch.iter().map(|(id, _)| graph.initial(*id)).collect();
        let file = upload(assignment, path, &File { superstep: 0, vertices }).await?;
        batch.iter().for_each(|(_, saved)| saved.set(true));
        assignment.line.progress.borrow_mut().graph.push(file);
        assignment.announce(|_| {});
    }
    Ok(())
}

async fn upload(assignment: &Assignment, path: String, file: &File) -> Result<SavedFile> {
    let Line { process, resources, .. } = &*assignment.line;
    let put = async || {
        let call = StoreCall::Put(file.encode().into());
        storage::call(process, &resources.store_url, &path, call).await.map_err(of_store)
    };
    assignment.retry(Need::Background, async || assignment.with_permit(put).await).await?;
    Ok(SavedFile { path, partitions: file.vertices.iter().map(|vertex| vertex.id).collect(), bytes: 1 })
}

/// Gives those of the `missing` partitions that are saved and sound.
pub async fn read_graph(assignment: &Assignment, missing: &[PartitionId]) -> Result<Vec<PartitionId>> {
    let mut found = Vec::new();
    for file in read(assignment, &assignment.plan.graph, missing).await? {
        match file {
            Some(file) => {
                found.extend(file.vertices.iter().map(|it| it.id).filter(|id| missing.contains(id)))
            }
            None => assignment.line.process.world.see(Seen::DamagedGraphRead),
        }
    }
    Ok(found)
}

pub async fn restore(
    assignment: &Assignment,
    checkpoint: &Checkpoint,
    in_memory: Option<&File>,
) -> Result<File> {
    let world = &assignment.line.process.world;
    let mut known = in_memory.map_or(Vec::new(), |snapshot| snapshot.vertices.clone());
    let missing: Vec<_> = assignment.partitions().filter(|id| known.iter().all(|it| it.id != *id)).collect();
    world.see(if missing.is_empty() { Seen::RestoredFromMemory } else { Seen::RestoredFromStore });
    let damaged = || Error::Trouble(Trouble::CheckpointDamaged("a file is missing or truncated".to_owned()));
    for file in read(assignment, &checkpoint.files, &missing).await? {
        known.extend(file.ok_or_else(damaged)?.vertices);
    }
    let find = |id| known.iter().find(|vertex| vertex.id == id).copied().ok_or_else(damaged);
    Ok(File {
        superstep: checkpoint.id.superstep,
        vertices: assignment.partitions().map(find).collect::<Result<_>>()?,
    })
}

/// Reads the files that hold any of the `wanted` partitions. A damaged one gives `None`.
async fn read(
    assignment: &Assignment,
    files: &[SavedFile],
    wanted: &[PartitionId],
) -> Result<Vec<Option<File>>> {
    let Line { process, resources, .. } = &*assignment.line;
    let files: Vec<_> =
        files.iter().filter(|file| file.partitions.iter().any(|id| wanted.contains(id))).collect();
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let get_all = async || {
        let mut contents = Vec::new();
        for file in &files {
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

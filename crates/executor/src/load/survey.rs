//! What one pass over the input tells: where to cut it, and how large it is.

use std::sync::Arc;

use lockstep_engine::{Error, Result};
use lockstep_graph::{Cuts, Sample};
use lockstep_net::Mesh;
use lockstep_protocol::{JobSetup, Rank};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub struct Survey {
    pub cuts: Arc<Cuts>,
    pub edges: u64,
    /// An estimate.
    pub vertices: u64,
    /// Of all edges, as they travel in the shuffle.
    pub chunk_bytes: u64,
}

/// Of some splits.
#[derive(Default, Serialize, Deserialize)]
pub struct Findings {
    pub sample: Sample,
    pub stride: u64,
    pub edges: u64,
    /// Ids in `--vertices`.
    pub listed: u64,
    pub chunk_bytes: u64,
}

impl Findings {
    pub fn merge(all: &[&Findings]) -> Findings {
        let sum = |field: fn(&Findings) -> u64| all.iter().map(|findings| field(findings)).sum();
        Findings {
            sample: Sample::merge(all.iter().map(|findings| &findings.sample)),
            stride: all.iter().map(|findings| findings.stride).max().unwrap_or(0),
            edges: sum(|findings| findings.edges),
            listed: sum(|findings| findings.listed),
            chunk_bytes: sum(|findings| findings.chunk_bytes),
        }
    }
}

impl Survey {
    pub fn to_bytes(&self) -> Vec<u8> {
        let sizes =
            postcard::to_stdvec(&(self.edges, self.vertices, self.chunk_bytes)).expect("plain numbers");
        [sizes, self.cuts.to_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Survey> {
        let ((edges, vertices, chunk_bytes), cuts) = postcard::take_from_bytes(bytes).ok()?;
        Some(Survey { cuts: Arc::new(Cuts::from_bytes(cuts)?), edges, vertices, chunk_bytes })
    }
}

/// Gathers every member's findings at rank 0, which makes the survey for all.
pub fn make(mesh: &Mesh, job: &JobSetup, own: Findings, split_hubs: bool) -> Result<Survey> {
    let gathered: Mutex<Vec<Findings>> = Mutex::default();
    let receive = |_, _, frame: Vec<u8>| -> Result<()> {
        gathered.lock().push(postcard::from_bytes(&frame).map_err(|_| Error::malformed_frame())?);
        Ok(())
    };
    let round = mesh.round(&receive);
    round.send(Rank(0), 1, postcard::to_stdvec(&own).expect("findings are plain data"))?;
    round.finish(&())?;
    if mesh.rank() != Rank(0) {
        return share(mesh, 0, None);
    }
    let Findings { sample, stride, edges, listed, chunk_bytes } =
        Findings::merge(&gathered.into_inner().iter().collect::<Vec<_>>());
    if edges + listed == 0 {
        return Err(Error::fatal(format!(
            "{} has no edges: its files hold only comments, headers or blank lines",
            job.spec.input.edges
        )));
    }
    let cuts = Arc::new(Cuts::choose(&sample, job.partitions, split_hubs));
    share(
        mesh,
        0,
        Some(&Survey { cuts, edges, vertices: sample.vertices.len() as u64 * stride, chunk_bytes }),
    )
}

/// Gives every member the survey of the member at rank `holder`.
pub fn share(mesh: &Mesh, holder: usize, own: Option<&Survey>) -> Result<Survey> {
    let note = own.filter(|_| mesh.rank().index() == holder).map(Survey::to_bytes).unwrap_or_default();
    Survey::from_bytes(&mesh.all_gather(&note)?[holder]).ok_or_else(Error::malformed_frame)
}

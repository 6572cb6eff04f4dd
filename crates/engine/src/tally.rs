//! What all members know alike from one barrier to the next: how far the job is, and its aggregate.
//!
//! Messages are counted three times over: by the vertices that send them, by the frames that carry
//! them, and by the shards that take them in. The barrier checks each link's frames at once. The first
//! and last counts meet at the next barrier, or before a snapshot, so no state that has lost or gained
//! a message is ever saved or finished.

use lockstep_net::{Cost, Mesh};
use lockstep_program::host::Superstep;
use lockstep_program::{Aggregate, Datum, Fold, Program};
use lockstep_protocol::Totals;

use crate::calls::Stint;
use crate::note::{Late, Note};
use crate::{Error, Plan, Position, Result};

pub(crate) struct Tally<P: Program> {
    pub position: Position,
    aggregated: Aggregate<P>,
    /// What this member sent in the last superstep, until it has told the others.
    untold_network_bytes: u64,
}

impl<P: Program> Tally<P> {
    pub fn new(plan: &Plan) -> Self {
        let totals = Totals { vertices: plan.vertices, edges: plan.edges, ..Totals::default() };
        let position = Position { totals, ..Position::default() };
        Tally { position, aggregated: P::Aggregator::identity(), untold_network_bytes: 0 }
    }

    /// The next one, as vertices see it.
    pub fn superstep(&self) -> Superstep<P> {
        let Position { superstep: number, totals, .. } = self.position;
        Superstep { number, vertex_count: totals.vertices, aggregated: self.aggregated.clone() }
    }

    /// The start of this member's note. `vote` is for a snapshot.
    pub fn note(&self, vote: bool) -> Note {
        let late = Late { received: 0, network_bytes: self.untold_network_bytes };
        Note { late, veto: !vote, ..Note::default() }
    }

    /// Moves on to the next superstep by the notes of all `rows`, and gives them merged. All members have
    /// the same bits of the aggregate, so each runs the master step for itself.
    pub fn advance(&mut self, program: &P, rows: Vec<Note>, cost: Cost) -> Result<Note> {
        let (all, mut aggregated) = Note::merge::<P>(rows)?;
        self.reconcile(all.late)?;
        let ended = self.superstep();
        let ends_job =
            Stint::Master { superstep: ended.number }.run(|_| ended.run_master(program, &mut aggregated))?;
        (self.aggregated, self.untold_network_bytes) = (aggregated, cost.sent_bytes);
        self.position.totals.messages_sent += all.sent;
        self.position.totals.spilled_bytes += all.spilled_bytes;
        self.position.superstep += 1;
        self.position.finished = ends_job || (!all.any_awake && all.sent == 0);
        Ok(all)
    }

    /// For when no next barrier will check what this member has `received` since the last.
    pub fn close(&mut self, mesh: &Mesh, received: u64) -> Result<()> {
        let network_bytes = std::mem::take(&mut self.untold_network_bytes);
        self.reconcile(mesh.all_reduce(Late { received, network_bytes }, Late::add)?)
    }

    /// Adds what all members have taken in since they last said, which must close the gap exactly.
    fn reconcile(&mut self, late: Late) -> Result<()> {
        let Position { superstep, totals, .. } = &mut self.position;
        totals.messages_received += late.received;
        totals.network_bytes += late.network_bytes;
        let Totals { messages_sent: sent, messages_received: received, .. } = *totals;
        if sent != received {
            return Err(Error::broken(format!(
                "before superstep {superstep}, {sent} messages were sent but {received} received"
            )));
        }
        Ok(())
    }

    /// Of a snapshot.
    pub fn header(&self) -> Vec<u8> {
        let mut header = postcard::to_stdvec(&self.position).expect("a position is plain data");
        self.aggregated.encode(&mut header);
        header
    }

    pub fn restore(&mut self, header: &[u8]) -> Result<()> {
        let decoded = postcard::take_from_bytes(header)
            .ok()
            .and_then(|(position, mut rest)| Some((position, Datum::decode(&mut rest)?)));
        (self.position, self.aggregated) = decoded.ok_or_else(|| Error::misfit("a checkpoint's header"))?;
        Ok(())
    }
}

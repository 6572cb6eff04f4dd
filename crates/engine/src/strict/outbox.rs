//! What one shard sends in a superstep, other than by mirror.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lockstep_graph::bytes::put_count;
use lockstep_graph::{EdgeOrder, Numbering, OutEdges, Sender};
use lockstep_net::Round;
use lockstep_program::host::{Change, Given, Host, Neighbourhoods, PropertySource};
use lockstep_program::{Datum, Edges, Program, TriangleCount, VertexId, combine_all};
use lockstep_protocol::Rank;

use super::own_frames::LEAST_OWN_SHARE;
use super::requests::{Reader, Requests, Responses};
use crate::change_log::ChangeLog;
use crate::counting_sort::Grouped;
use crate::dense::totals::along;
use crate::in_edges::InEdgeOutbox;
use crate::plan::shard::{HUB, Hub, SendIndex, Shard};
use crate::properties::PropertyReader;
use crate::{Caller, Error, Plan, Result, Settings, frames};

/// Addressed messages leave in batches of this size. It is a constant because messages are combined
/// within a batch, so the batches' borders show in the rounding.
const BATCH_BYTES: usize = 512 << 10;

/// A shard whose last batch is smaller than this leaves it to be sent with the other shards', in fewer frames.
const LEFTOVER_BYTES: usize = 16 << 10;
/// Combining a batch pays if it saves one message in this many. If it does not, so many batches leave as they are.
const LEAST_MERGED_SHARE: usize = 4;
const UNCOMBINED_BATCHES: u32 = 15;

pub(super) struct Outbox<'a, P: Program> {
    program: &'a P,
    plan: &'a Plan,
    shard: &'a Shard,
    /// These are the shard's, or none if nothing will be sent to neighbours but from hubs.
    pub send_indices: &'a [SendIndex],
    round: &'a Round<'a, Error>,
    settings: &'a Settings,
    batch: Vec<(VertexId, P::Message)>,
    batch_bytes: usize,
    /// So many of the batch's first messages are not to be [taken back](Self::take_back_own).
    leaving: usize,
    /// So many more batches will not be combined.
    uncombined_batches: u32,
    numbering: Numbering,
    /// A vertex's further messages to all its neighbours wait here, so that one search of a block finds the edges of many.
    further: Vec<(Sender, P::Message)>,
    further_bytes: usize,
    sent: Sent<P::Message>,
    responses: Reader<P::Value>,
    /// The caller sets this for the calls of a program that uses in-edges.
    pub in_edges: Option<InEdgeOutbox<'a, P::Message>>,
    /// The caller sets this in a superstep with views.
    pub neighbourhoods: Option<Rc<Neighbourhoods<P::Message>>>,
    /// The caller sets this in superstep 0, if the engine has counted them.
    pub triangles: &'a [TriangleCount],
    properties: OnceCell<Rc<dyn PropertySource>>,
    /// The program cannot be handed an error, so the first waits here, and later messages are dropped.
    failure: Option<Error>,
}

#[derive(Default)]
pub(super) struct Sent<M> {
    /// How many messages were addressed, before combining.
    pub addressed: u64,
    /// The messages that hubs have sent, each with its hub's number.
    pub from_hubs: Vec<(u32, M)>,
    /// How many messages those will be.
    pub along_hub_edges: u64,
    /// How many went to in-neighbours, other than those that were addressed.
    pub along_in_edges: u64,
    /// What it took to find the senders' edges, in edges scanned.
    pub finding: u64,
    /// These are left for the caller to send.
    pub leftovers: Vec<(VertexId, M)>,
    pub requests: Requests,
    pub changes: ChangeLog,
}

impl<'a, P: Program> Outbox<'a, P> {
    pub fn new(
        program: &'a P,
        plan: &'a Plan,
        (shard, send_indices): (&'a Shard, &'a [SendIndex]),
        round: &'a Round<'a, Error>,
        settings: &'a Settings,
    ) -> Self {
        Outbox {
            program,
            plan,
            shard,
            send_indices,
            round,
            settings,
            batch: Vec::new(),
            batch_bytes: 0,
            leaving: 0,
            uncombined_batches: 0,
            numbering: Numbering::default(),
            further: Vec::new(),
            further_bytes: 0,
            sent: Sent::default(),
            responses: Responses::default().into_reader(),
            in_edges: None,
            neighbourhoods: None,
            triangles: &[],
            properties: OnceCell::new(),
            failure: None,
        }
    }

    /// Lets the shard's vertices read these `responses`.
    pub fn with(self, responses: Responses<P::Value>) -> Self {
        Outbox { responses: responses.into_reader(), ..self }
    }

    /// Continues from what the shard has `sent` already.
    pub fn after(self, sent: Sent<P::Message>) -> Self {
        Outbox { sent, ..self }
    }

    /// As [`Self::finish`], but leaves a small last batch among the leftovers.
    pub fn pause(mut self) -> Result<Sent<P::Message>> {
        self.flush_in_edges();
        self.flush_further();
        if self.batch_bytes < LEFTOVER_BYTES {
            self.sent.leftovers.append(&mut self.batch);
        }
        self.finish()
    }

    pub fn finish(mut self) -> Result<Sent<P::Message>> {
        self.flush_in_edges();
        self.flush_further();
        self.flush();
        self.sent.changes.close(&self.plan.pager)?;
        self.failure.map_or(Ok(self.sent), Err)
    }

    /// Returns whether the shard has neither requests, responses nor changes, which all need its vertices in ascending order.
    pub fn has_only_messages(&self) -> bool {
        self.sent.requests.is_empty() && self.responses.is_empty() && self.sent.changes.is_empty()
    }

    /// Hands `deliver` the latest messages that are for the shard itself, with their vertices, unless those are too few to be worth
    /// a hop. They still count as sent. Returns how many they were.
    #[inline]
    pub fn take_back_own(&mut self, mut deliver: impl FnMut(usize, P::Message)) -> Result<u64> {
        let along_in_edges = self.in_edges.as_mut().map(|it| it.take_back_own(self.program, &mut deliver));
        let mut count = along_in_edges.transpose()?.unwrap_or(0);
        self.sent.along_in_edges += count;

        let (partitioning, shard) = (&self.plan.partitioning, self.shard);
        let own = partitioning.start_of(shard.id)..partitioning.end_of(shard.id).unwrap_or(u64::MAX);
        let latest = &self.batch[self.leaving..];
        if latest.iter().filter(|it| own.contains(&it.0)).count() as u64 * LEAST_OWN_SHARE
            >= latest.len() as u64
        {
            for nth in self.leaving..self.batch.len() {
                let (id, message) = &mut self.batch[nth];
                if let Some(vertex) = own.contains(id).then(|| shard.ids.find(0, *id)).flatten() {
                    self.batch_bytes -= size_of::<(VertexId, P::Message)>() + message.heap_bytes();
                    deliver(vertex, std::mem::take(message));
                    count += 1;
                } else {
                    self.batch.swap(self.leaving, nth);
                    self.leaving += 1;
                }
            }
            self.batch.truncate(self.leaving);
        }
        self.leaving = self.batch.len();
        Ok(count)
    }

    pub fn send_from_hub(&mut self, hub: &Hub, message: P::Message) {
        self.sent.from_hubs.push((hub.number, message));
        self.sent.along_hub_edges += hub.degree;
    }

    /// Addresses the message of each of some ascending `senders` to all its neighbours.
    pub fn send_along_edges<'m>(&mut self, senders: &[Sender], message_of: impl Fn(usize) -> &'m P::Message) {
        self.send_all_along_edges(senders, |sender| [message_of(sender)]);
    }

    fn flush_further(&mut self) {
        let mut further = std::mem::take(&mut self.further);
        if std::mem::take(&mut self.further_bytes) == 0 {
            return;
        }
        further.sort_by_key(|&(sender, _)| sender);
        let senders = Vec::from_iter(further.chunk_by(|a, b| a.0 == b.0).map(|same| same[0].0));
        self.send_all_along_edges(&senders, |sender| {
            let rest = &further[further.partition_point(|it| it.0.number < sender)..];
            rest.iter().take_while(move |it| it.0.number == sender).map(|it| &it.1)
        });
    }

    fn send_all_along_edges<'m, All: IntoIterator<Item = &'m P::Message>>(
        &mut self,
        senders: &[Sender],
        messages_of: impl Fn(usize) -> All,
    ) {
        let (blocks, may_index) = (&self.shard.partition.own, self.settings.has_memory_for_index);
        let order = if self.program.declarations().edges == Edges::Own {
            EdgeOrder::ByTarget
        } else {
            EdgeOrder::ByRow
        };
        let found =
            blocks.find_edges(senders, (order, may_index), |OutEdges { sender, rows, weights, targets }| {
                for message in messages_of(sender) {
                    for (nth, &row) in rows.iter().enumerate() {
                        self.send(targets.get(row as usize), along(self.program, message, || weights[nth]));
                    }
                }
                Ok(())
            });
        match found {
            Ok(finding) => self.sent.finding += finding,
            Err(error) => _ = self.failure.get_or_insert(error),
        }
    }

    fn flush_in_edges(&mut self) {
        let Some(mut in_edges) = self.in_edges.take_if(|_| self.failure.is_none()) else { return };
        let (program, combine, round) = (self.program, self.settings.combine, self.round);
        match in_edges.flush(program, combine, round, &mut |hub, message| self.send(hub, message)) {
            Ok(messages) => self.sent.along_in_edges += messages,
            Err(error) => _ = self.failure.get_or_insert(error),
        }
        self.in_edges = Some(in_edges);
    }

    fn flush(&mut self) {
        if self.failure.is_none() {
            self.failure = self.send_batch().err();
        }
        self.batch.clear();
        (self.batch_bytes, self.leaving) = (0, 0);
    }

    fn send_batch(&mut self) -> Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        // The receiver sorts the messages anyway, so those that are not combined are only grouped by partition.
        let (numbering, combines) =
            (&mut self.numbering, self.settings.combine && self.uncombined_batches == 0);
        let key_of = |id| if combines { id } else { self.plan.partitioning.range_of(id) as u64 };
        numbering.number_mostly_distinct(&Vec::from_iter(self.batch.iter().map(|&(id, _)| key_of(id))));
        let merged = self.batch.len() - numbering.distinct.len();
        self.uncombined_batches = match combines && merged * LEAST_MERGED_SHARE < self.batch.len() {
            true => UNCOMBINED_BATCHES,
            false => self.uncombined_batches.saturating_sub(1),
        };
        let by_key = Grouped::new(numbering.numbers.iter().copied().zip(0u32..), numbering.distinct.len());
        let (batch, mut groups) = (&mut self.batch[..], by_key.groups().peekable());
        // These are the messages that leave for one partition, by their places in the batch.
        let (mut leaving, mut ids) = (Vec::new(), Vec::new());
        // The partitions of one member share a frame. It comes with its count of messages, and that of its last partition.
        let mut by_member = BTreeMap::<Rank, (Vec<u8>, u64, u64)>::new();
        while let Some(first) = groups.peek() {
            let partition = self.plan.partitioning.partition_of(batch[first[0] as usize].0);
            let (end, mut count) = (self.plan.partitioning.end_of(partition), 0);
            while let Some(same) = groups.next_if(|it| end.is_none_or(|end| batch[it[0] as usize].0 < end)) {
                count += same.len() as u64;
                if combines && same.len() > 1 {
                    let messages = same.iter().map(|&nth| std::mem::take(&mut batch[nth as usize].1));
                    batch[same[0] as usize].1 = combine_all::<_, P::Combiner>(messages);
                }
                if combines { leaving.push(same[0]) } else { leaving.extend_from_slice(same) }
            }
            let (frame, all, last) = by_member.entry(self.plan.owners[partition.index()]).or_default();
            if !frame.is_empty() {
                put_count(frame, *last);
            }
            ids.clear();
            ids.extend(leaving.iter().map(|&nth| batch[nth as usize].0));
            frames::put_addressed(
                frame,
                (partition, &ids),
                leaving.drain(..).map(|it| &batch[it as usize].1),
            );
            (*all, *last) = (*all + count, count);
        }
        let send = |(member, (frame, count, _))| self.round.send(member, count, frame);
        Caller::waiting(|| by_member.into_iter().try_for_each(send))
    }
}

impl<P: Program> Host<P> for Outbox<'_, P> {
    #[inline]
    fn id(&self, vertex: usize) -> VertexId {
        self.shard.original_ids().get(vertex)
    }

    #[inline]
    fn properties(&self) -> &Rc<dyn PropertySource> {
        self.properties.get_or_init(|| Rc::new(PropertyReader::new(self.plan, self.shard.id)))
    }

    fn has_properties(&self) -> bool {
        self.plan.properties.get().is_some()
    }

    /// A call from the per-vertex loop, however rare, would keep that loop's floats out of the registers.
    #[inline(always)]
    fn given(&self, vertex: usize) -> Given {
        self.settings.initial.get(self.plan.shard_index(self.shard.id).expect("the plan has it"), vertex)
    }

    #[inline]
    fn send(&mut self, to: VertexId, message: P::Message) {
        self.sent.addressed += 1;
        self.batch_bytes += size_of::<(VertexId, P::Message)>() + message.heap_bytes();
        self.batch.push((to, message));
        if self.batch_bytes >= BATCH_BYTES {
            self.flush();
        }
    }

    #[inline]
    fn in_degree(&self, vertex: usize) -> u64 {
        self.in_edges.as_ref().expect("the program has declared in-edges").in_degree(vertex)
    }

    #[inline]
    fn send_to_in_neighbours(&mut self, vertex: usize, message: P::Message) {
        let in_edges = self.in_edges.as_mut().expect("the program has declared in-edges");
        if self.failure.is_none() && in_edges.push(vertex, message) {
            self.flush_in_edges();
        }
    }

    #[inline]
    fn request(&mut self, vertex: usize, of: VertexId) {
        self.sent.requests.add(vertex as u32, of);
    }

    #[inline]
    fn response(&self, vertex: usize) -> Option<&P::Value> {
        self.responses.response_for(vertex as u32)
    }

    #[inline]
    fn neighbourhoods(&self) -> Option<&Rc<Neighbourhoods<P::Message>>> {
        self.neighbourhoods.as_ref()
    }

    #[inline]
    fn triangles(&self, vertex: usize) -> Option<TriangleCount> {
        self.triangles.get(vertex).copied()
    }

    #[inline]
    fn change(&mut self, vertex: usize, change: Change) {
        if self.failure.is_none() {
            let change = change.checked(self.program.declarations().weights);
            self.failure = self.sent.changes.push(self.id(vertex), change, &self.plan.pager).err();
        }
    }

    fn send_to_neighbours(&mut self, vertex: usize, message: P::Message) {
        let send_index = self.send_indices[vertex];
        if send_index.degree == HUB {
            self.send_from_hub(self.shard.hub_at(send_index), message);
        } else if send_index.degree > 0 && self.failure.is_none() {
            self.further_bytes += size_of::<(Sender, P::Message)>() + message.heap_bytes();
            self.further
                .push((Sender { number: send_index.place as usize, degree: send_index.degree }, message));
            if self.further_bytes >= BATCH_BYTES {
                self.flush_further();
            }
        }
    }
}

//! The harness's side of one call.

use std::collections::BTreeMap;
use std::rc::Rc;

use crate::host::{Change, Given, Host, Neighbourhoods, PROPERTIES_AFTER_CHANGE, PropertySource};
use crate::{Edge, Program, VertexId, Weights, fail};

pub(super) struct Mailboxes<'a, P: Program> {
    pub program: &'a P,
    pub id: VertexId,
    pub given: Given,
    /// A changed graph has none.
    pub properties: Option<Rc<dyn PropertySource>>,
    pub neighbourhood: Option<Rc<Neighbourhoods<P::Message>>>,
    pub edges: &'a [Edge],
    /// These are reversed.
    pub in_edges: &'a [Edge],
    pub response: Option<&'a P::Value>,
    pub sent: &'a mut Sent<P::Message>,
}

/// What the vertices have sent in one superstep.
#[derive(Default)]
pub(super) struct Sent<M> {
    /// The messages are keyed by target.
    pub messages: BTreeMap<VertexId, Vec<M>>,
    /// The requested ids are keyed by the vertex that asks.
    pub requests: BTreeMap<VertexId, VertexId>,
    pub changes: Vec<(VertexId, Change)>,
}

impl<P: Program> Host<P> for Mailboxes<'_, P> {
    fn id(&self, _: usize) -> VertexId {
        self.id
    }

    fn given(&self, _: usize) -> Given {
        self.given
    }

    fn properties(&self) -> &Rc<dyn PropertySource> {
        self.properties.as_ref().unwrap_or_else(|| fail(PROPERTIES_AFTER_CHANGE))
    }

    fn neighbourhoods(&self) -> Option<&Rc<Neighbourhoods<P::Message>>> {
        self.neighbourhood.as_ref()
    }

    fn change(&mut self, _: usize, change: Change) {
        self.sent.changes.push((self.id, change.checked(self.program.declarations().weights)));
    }

    fn send(&mut self, to: VertexId, message: P::Message) {
        self.sent.messages.entry(to).or_default().push(message);
    }

    fn request(&mut self, _: usize, of: VertexId) {
        self.sent.requests.insert(self.id, of);
    }

    fn response(&self, _: usize) -> Option<&P::Value> {
        self.response
    }

    fn send_to_neighbours(&mut self, _: usize, message: P::Message) {
        self.send_along(self.edges, message);
    }

    fn in_degree(&self, _: usize) -> u64 {
        self.in_edges.len() as u64
    }

    fn send_to_in_neighbours(&mut self, _: usize, message: P::Message) {
        self.send_along(self.in_edges, message);
    }
}

impl<P: Program> Mailboxes<'_, P> {
    fn send_along(&mut self, edges: &[Edge], message: P::Message) {
        for edge in edges {
            let message = match self.program.declarations().weights {
                Weights::Ignored => message.clone(),
                _ => self.program.along_edge(message.clone(), edge.weight),
            };
            self.send(edge.target, message);
        }
    }
}

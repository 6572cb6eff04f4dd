//! The Pregel model with nothing clever: maps, one thread, every message on its own.

use std::collections::BTreeMap;

use lockstep_program::host::{Call, Host, Superstep};
use lockstep_program::{Column, Edge, Edges, Fold, Output, Program, Weights};

struct Post<'a, P: Program> {
    program: &'a P,
    id: u64,
    edges: &'a [Edge],
    sent: &'a mut BTreeMap<u64, Vec<P::Message>>,
    requests: &'a mut BTreeMap<u64, u64>,
    response: Option<&'a P::Value>,
}

impl<P: Program> Host<P> for Post<'_, P> {
    fn id(&self, _: usize) -> u64 {
        self.id
    }

    fn edge(&self, _: usize, nth: u64) -> Edge {
        self.edges[nth as usize]
    }

    fn send(&mut self, to: u64, message: P::Message) {
        self.sent.entry(to).or_default().push(message);
    }

    fn request(&mut self, _: usize, of: u64) {
        self.requests.insert(self.id, of);
    }

    fn response(&self, _: usize) -> Option<&P::Value> {
        self.response
    }

    fn send_to_neighbours(&mut self, _: usize, message: P::Message) {
        for edge in self.edges {
            let plain = P::WEIGHTS == Weights::Ignored;
            self.send(
                edge.target,
                if plain { message.clone() } else { self.program.along_edge(message.clone(), edge.weight) },
            );
        }
    }
}

/// Gives each vertex's value (floats as their bits), and how many messages were sent.
pub fn run<P: Program>(program: P, edges: &[super::cluster::Edge]) -> (BTreeMap<u64, u64>, u64) {
    let mut vertices: BTreeMap<u64, (P::Value, bool, Vec<Edge>)> = BTreeMap::new();
    for &(source, target, weight) in edges {
        vertices.entry(source).or_default().2.push(Edge { target, weight });
        let back = (P::EDGES == Edges::Both).then_some(Edge { target: source, weight });
        vertices.entry(target).or_default().2.extend(back);
    }
    let mut superstep =
        Superstep { number: 0, vertex_count: vertices.len() as u64, aggregated: P::Aggregator::identity() };
    let (mut inboxes, mut messages) = (BTreeMap::<u64, Vec<P::Message>>::new(), 0);
    let mut responses = BTreeMap::new();
    while !inboxes.is_empty() || vertices.values().any(|(_, halted, _)| !halted) {
        let (mut sent, mut aggregate) = (BTreeMap::new(), P::Aggregator::identity());
        let mut requests = BTreeMap::new();
        for (&id, (value, halted, edges)) in &mut vertices {
            let Some(inbox) = inboxes.remove(&id).or((!*halted).then(Vec::new)) else { continue };
            let mut post = Post {
                program: &program,
                id,
                edges,
                sent: &mut sent,
                requests: &mut requests,
                response: responses.get(&id),
            };
            let out_degree = edges.len() as u64;
            let call = Call {
                superstep: &superstep,
                host: &mut post,
                vertex: 0,
                out_degree,
                value,
                aggregate: &mut aggregate,
            };
            let outcome = call.run(&program, None, Some(&mut inbox.into_iter()));
            outcome.to_neighbours.into_iter().for_each(|message| post.send_to_neighbours(0, message));
            *halted = outcome.halted;
        }
        responses = requests.into_iter().map(|(id, of)| (id, vertices[&of].0.clone())).collect();
        messages += sent.values().map(|inbox| inbox.len() as u64).sum::<u64>();
        (inboxes, superstep.number, superstep.aggregated) = (sent, superstep.number + 1, aggregate);
    }
    let bits = |value: P::Value| match P::Value::columns(&[value]).remove(0).1 {
        Column::U64(values) => values[0],
        Column::F64(values) => values[0].to_bits(),
        other => panic!("no test writes {other:?}"),
    };
    (vertices.into_iter().map(|(id, (value, ..))| (id, bits(value))).collect(), messages)
}

//! The backward edge loop: carries the messages of a block's targets to its senders.

use lockstep_program::{Combiner, Program};

use super::rows::{NumberedView, TargetMessages};
use crate::dense::totals::along;

/// Messages are combined by sender first if there is one for every so many of the block's senders.
const DENSE_SHARE: usize = 16;

pub(super) struct Scatter<'a, P: Program> {
    program: &'a P,
    combine: bool,
    /// These are by sender, and small enough to stay in a core's cache. They are empty between blocks.
    totals: Vec<P::Message>,
    has_message: Vec<bool>,
}

impl<'a, P: Program> Scatter<'a, P> {
    pub fn new(program: &'a P, combine: bool) -> Self {
        Scatter { program, combine, totals: Vec::new(), has_message: Vec::new() }
    }

    /// Hands `deliver` the messages with their receivers' numbers in the block. Returns how many there were before combining.
    pub fn run(
        &mut self,
        view: &NumberedView,
        sent: &TargetMessages<P::Message>,
        deliver: &mut dyn FnMut(usize, P::Message),
    ) -> u64 {
        let (program, block) = (self.program, view.block);
        let on_edge = |message: &P::Message, edge: usize| along(program, message, || block.weights[edge]);
        if !self.combine || view.count_within(sent.targets) * DENSE_SHARE < block.sender_count() {
            return view.visit(sent, |message, edges| {
                edges.for_each(|edge| deliver(block.senders()[edge].into(), on_edge(message, edge)))
            });
        }
        self.totals.resize(block.sender_count(), P::Combiner::empty());
        self.has_message.resize(block.sender_count(), false);
        let (totals, has_message) = (&mut self.totals[..], &mut self.has_message[..]);
        let count = view.visit(
            sent,
            #[inline(always)]
            |message, edges| {
                for (edge, &sender) in edges.clone().zip(&block.senders()[edges]) {
                    P::Combiner::combine(&mut totals[usize::from(sender)], on_edge(message, edge));
                    has_message[usize::from(sender)] = true;
                }
            },
        );
        for (sender, (total, has_message)) in totals.iter_mut().zip(has_message).enumerate() {
            if std::mem::take(has_message) {
                deliver(sender, std::mem::replace(total, P::Combiner::empty()));
            }
        }
        count
    }
}

//! What a program asks of the engine.

/// The constants of a [`Program`](crate::Program), which says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Declarations {
    pub edges: Edges,
    pub in_edges: InEdges,
    pub weights: Weights,
    pub delivery: Delivery,
    /// Whether it has a combiner.
    pub combines: bool,
    pub sends_by_id: bool,
    pub requests: bool,
    pub views_neighbours: bool,
    pub changes_graph: bool,
}

impl Declarations {
    /// Whether one program can have them all.
    pub const fn agree(&self) -> bool {
        let sends_singly = self.sends_by_id || self.requests || matches!(self.edges, Edges::Own);
        let needs_barriers = self.views_neighbours || self.changes_graph;
        matches!(self.delivery, Delivery::NextSuperstep)
            || (self.combines
                && !sends_singly
                && !needs_barriers
                && matches!(self.in_edges, InEdges::Ignored))
    }
}

/// Which edges a program uses. The less it asks for, the more freely the engine places them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edges {
    /// A vertex's neighbours are the targets of its out-edges.
    Out,
    /// Every edge leads both ways.
    Both,
    /// As `Out`, and [`Vertex::edges`](crate::Vertex::edges) lists them one by one, for
    /// [`Vertex::send_along`](crate::Vertex::send_along). All edges of a vertex then stay on its worker, however many they are.
    Own,
}

/// What a program does with its vertices' in-edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InEdges {
    Ignored,
    /// It calls [`Vertex::in_degree`](crate::Vertex::in_degree) or [`Vertex::send_to_in_neighbours`](crate::Vertex::send_to_in_neighbours).
    Followed,
    /// It calls [`Vertex::in_degree`](crate::Vertex::in_degree) or [`Vertex::in_edges`](crate::Vertex::in_edges).
    /// That takes a second copy of the edges, which may lie on disk.
    Listed,
    FollowedAndListed,
}

impl InEdges {
    pub const fn are_followed(self) -> bool {
        matches!(self, InEdges::Followed | InEdges::FollowedAndListed)
    }

    pub const fn are_listed(self) -> bool {
        matches!(self, InEdges::Listed | InEdges::FollowedAndListed)
    }
}

/// When a program needs its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// In the superstep after the one in which they were sent.
    NextSuperstep,
    /// At any time after superstep 0, because the result is the same in whatever order they come. The engine
    /// then *settles* a worker's vertices: it calls them again and again within a superstep, by
    /// [`Program::priority`](crate::Program::priority), and holds back the messages that are far ahead of other workers'.
    ///
    /// Such a program has a combiner, and sends only to all neighbours. Each call adds to the aggregate, and a
    /// message may wait for as long as more urgent ones keep the workers busy, so a superstep in which no
    /// vertex changed does not show that none will. If its master ends the job early, the values that it has by
    /// then depend on the workers.
    AnyOrder,
}

/// Whether the engine may round sums of messages before it sends them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Precision {
    /// Nothing is rounded beyond what arithmetic on floats does anyway.
    Exact,
    /// The engine may round, as long as each result stays within `relative_error` of what it would be otherwise. It does
    /// so only for a program whose combiner is `Sum<f64>`, and never with `--repeatable`. It rounds sums of messages, and in
    /// checkpoints also values that are a plain `f64`.
    ///
    /// The program promises that no message is negative, and that it does not enlarge a relative error. That holds if
    /// each message and each result is a sum of non-negative constants and of non-negative multiples of earlier messages,
    /// as in PageRank. It does not hold if they come from subtracting such terms, from multiplying two of them, or from
    /// comparing one with a threshold. A negative sum that was about to be rounded fails the job.
    NonNegative { relative_error: f64 },
}

/// Which weights a program accepts. Any other fails the job, naming its file and line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weights {
    /// They are neither read nor kept.
    Ignored,
    /// Any but NaN.
    Any,
    NonNegative,
}

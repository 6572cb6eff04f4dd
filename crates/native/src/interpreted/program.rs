//! The running interpreted program as a [`Program`].

use std::cell::{LazyCell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_engine::{AnyProgram, AttemptContext, Computation, Plan, ProgramInfo, Settings, erase};
use lockstep_program::host::Call;
use lockstep_program::{
    Cell, CellType, Declarations, Master, Messages, NamedColumn, Output, ParallelEdges, Parameters, Program,
    Properties, Rows, Vertex, VertexId, Weights,
};

use super::aggregators::{Aggregators, EMPTY_LIST};
use super::batch::{Batch, Batched};
use super::carrier::{Anything, Carrier, Keys, Summed};
use super::description::Description;
use super::marshal::{Token, parts};
use super::plain::Plain;
use super::pool::{Interpreters, Setup};
use crate::manifest::Combiner;

/// A value counts as a row of the output for each so many of its bytes, so that large ones are written few at a time.
const ROW_BYTES: usize = 256;
/// A value is taken to have this many bytes more than it starts with.
const USUAL_GROWTH_BYTES: usize = 8;

thread_local! {
    static BATCH: RefCell<Batch> = RefCell::default();
}

impl Interpreters {
    pub fn program(&self, options: BTreeMap<String, String>) -> Result<Arc<dyn AnyProgram>, String> {
        let program = match (&self.description.message, self.description.declared.combiner) {
            (_, Some(Combiner::Sum)) => Parameters::build::<Interpreted<Summed>>(options).map(erase),
            (CellType::F64 | CellType::I64 | CellType::Id, _) => {
                Parameters::build::<Interpreted<Keys>>(options).map(erase)
            }
            _ => Parameters::build::<Interpreted<Anything>>(options).map(erase),
        };
        Ok(Arc::new(InContext(program?)))
    }
}

/// It hands each attempt's context to the interpreters.
struct InContext(Arc<dyn AnyProgram>);

impl AnyProgram for InContext {
    fn program_info(&self) -> ProgramInfo {
        self.0.program_info()
    }

    fn set_context(&self, context: Option<AttemptContext>) {
        *Interpreters::running().context.lock() = context.map(Arc::new);
    }

    fn start(
        self: Arc<Self>,
        plan: Arc<Plan>,
        settings: Settings,
    ) -> lockstep_engine::Result<Box<dyn Computation>> {
        self.0.clone().start(plan, settings)
    }
}

struct Interpreted<C> {
    description: &'static Description,
    declarations: Declarations,
    has_properties: [bool; 2],
    setup: Arc<Setup>,
    carrier: C,
}

impl<C: Carrier> Batched for Interpreted<C> {
    type Carrier = C;

    fn carrier(&self) -> &C {
        &self.carrier
    }

    fn setup(&self) -> &Setup {
        &self.setup
    }

    fn has_properties(&self) -> [bool; 2] {
        self.has_properties
    }
}

impl<C: Carrier> Program for Interpreted<C> {
    type Value = Plain;
    type Message = C::Message;
    type Combiner = C::Combiner;
    type Aggregator = Aggregators;

    const WEIGHTS: Weights = Weights::Any;
    const CHANGES_GRAPH: bool = true;
    /// More would save little.
    const BATCH_VERTICES: usize = 256;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let interpreters = Interpreters::running();
        let (description, setup) = (&interpreters.description, interpreters.set_up(parameters)?);
        let Properties { vertex, edge } = description.declared.properties();
        Ok(Interpreted {
            description,
            declarations: description.declared.declarations(),
            has_properties: [vertex, edge].map(|all| !all.is_empty()),
            carrier: C::new(description, setup.id_kind),
            setup,
        })
    }

    fn declarations(&self) -> Declarations {
        self.declarations
    }

    fn begin_batch(&self) {
        Interpreters::running().turn_to(&self.setup);
        BATCH.set(Batch::begin(Interpreters::running().ids(&self.setup)));
    }

    fn is_batch_full(&self) -> bool {
        BATCH.with_borrow(Batch::is_full)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        BATCH.with_borrow_mut(|batch| batch.add(self, Call::of(vertex), messages));
    }

    fn conclude(&self, vertex: &mut Vertex<Self>) {
        BATCH.with_borrow_mut(|batch| batch.conclude(self, vertex));
    }

    fn master(&self, master: &mut Master<Self>) {
        if !self.description.has_master {
            return;
        }
        let mut head = Vec::new();
        [master.superstep(), master.vertex_count()]
            .iter()
            .for_each(|&it| Token::Int(it.into()).put(&mut head));
        let reply = self.ask("master", 3, &[&head, master.aggregated.or(EMPTY_LIST)]);
        let mut parts = parts(&reply);
        *master.aggregated = Aggregators::read(parts.next().expect("the reply begins with the aggregate"));
        if parts.next().and_then(|mut has_ended| Token::take(&mut has_ended)) == Some(Token::Bool(true)) {
            master.end_job();
        }
    }

    fn master_may_vary(&self) -> bool {
        self.description.has_master || !self.description.aggregators.is_empty()
    }

    fn expand(&self, own: &mut Plain, of_group: &Plain) {
        *own = match self.description.has_expand {
            true => Plain::new(&self.ask("expand", 2, &[&*own, of_group].map(|it| it.or(&self.setup.zero)))),
            false => of_group.clone(),
        };
    }

    fn rows(&self, values: &[Plain], _: &Plain) -> Rows {
        Interpreters::running().inspect_constants();
        Rows { vertices: None, columns: columns(values, &self.setup) }
    }

    fn most_rows(&self, value: &Plain, _: &Plain) -> usize {
        1 + value.bytes().len() / ROW_BYTES
    }

    fn heap_bytes(&self) -> (usize, usize) {
        let is_on_heap = std::mem::needs_drop::<C::Message>();
        (
            self.setup.zero.len() + USUAL_GROWTH_BYTES + Plain::OVERHEAD_BYTES,
            usize::from(is_on_heap) * 2 * Plain::OVERHEAD_BYTES,
        )
    }

    fn growth(&self, _: &Plain, _: u64, held_bytes: u64) -> Option<u64> {
        self.description.value.may_grow().then_some(held_bytes.max(1))
    }

    fn is_undirected(&self) -> bool {
        self.description.is_undirected
    }

    fn parallel_edges(&self) -> ParallelEdges {
        self.description.declared.parallel_edges
    }

    fn drops_unknown_ids(&self) -> bool {
        self.description.declared.drops_unknown_ids
    }

    fn properties(&self) -> Properties {
        self.description.declared.properties()
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.setup.required_vertices.clone()
    }

    fn id_columns(&self) -> Vec<&'static str> {
        self.description.value.names_where(CellType::has_ids).collect()
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        self.description.aggregators.iter().flat_map(|it| &it.heads).map(|head| head.name.as_str()).collect()
    }

    /// These hold strings already, which the report must tell from the floats that it has as strings.
    fn id_aggregators(&self) -> Vec<&'static str> {
        self.description
            .aggregators
            .iter()
            .flat_map(|it| it.names_where(|of| Aggregators::has_text(of, self.setup.id_kind)))
            .collect()
    }
}

impl<C> Interpreted<C> {
    fn ask(&self, verb: &str, count: usize, arguments: &[&[u8]]) -> Vec<u8> {
        Interpreters::running().turn_to(&self.setup);
        Interpreters::running().ask(verb, count, arguments)
    }
}

impl Output for Plain {
    fn columns(values: &[Plain]) -> Vec<NamedColumn> {
        columns(values, &Interpreters::running().latest())
    }
}

fn columns(values: &[Plain], setup: &Setup) -> Vec<NamedColumn> {
    // A program is asked for its columns without any values before there is an attempt.
    let (interpreters, ids) = (Interpreters::running(), LazyCell::new(|| Interpreters::running().ids(setup)));
    let values = values.iter().map(|value| value.or(&setup.zero));
    interpreters.description.value.of_all(values, &|id| Cell::Id(ids.of_value(id)))
}

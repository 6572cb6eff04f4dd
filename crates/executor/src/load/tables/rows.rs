//! This member's share of one table's rows, as records.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::OnceLock;

use lockstep_engine::{Error, Result, parallel_map};
use lockstep_formats::{IdType, Stamp, TableReader, TableSplit};
use lockstep_program::Number;
use lockstep_protocol::{JobSetup, MissingIds, VertexTable};
use lockstep_store::Store;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::context::TableFiles;
use super::copies::Copies;
use crate::load::read::{Claims, read_listing, splits_for};
use crate::member::{Assignment, Need};
use crate::memory::{Budget, Decoders, TableSize};
use crate::storage::failure;
use crate::strings::{Record, Rules, Table};

pub struct Rows<'a> {
    files: TableFiles<'a>,
    /// The type of the graph's ids. Without one, every id is taken modulo 2^64.
    ids: Option<IdType>,
    /// These are a negative id that has been read, and one of 2^63 or more.
    extreme_ids: [OnceLock<i128>; 2],
    table: VertexTable,
    reader: TableReader,
    decoders: Decoders,
    splits: Vec<TableSplit>,
    /// For each split that has been read, the stamp that its file had just before, and its digest.
    first_reads: Mutex<BTreeMap<usize, (Option<Stamp>, u64)>>,
    pub rules: Rules,
}

fn open(
    assignment: &Assignment,
    job: &JobSetup,
    store: &Store,
    table: VertexTable,
) -> Result<Option<TableReader>> {
    assignment.retry(Need::Essential, || {
        TableReader::new(&read_listing(assignment, store, job)?, &job.spec.input, table)
            .map_err(failure::of_input)
    })
}

/// Measures a table before there is a graph, unless the job has no such table. All members call this together.
pub fn measure(
    assignment: &Assignment,
    job: &JobSetup,
    store: &Store,
    budget: &Budget,
    table: VertexTable,
) -> Result<Option<TableSize>> {
    if job.spec.input.url_of(table).is_none() {
        return Ok(None);
    }
    let reader = open(assignment, job, store, table)?.expect("the listing is of the job's input");
    let reader = reader.within(Decoders::new(*budget).room());
    let (splits, has_strings) = (reader.splits(), job.spec.input.ids.are_strings());
    let sizes = parallel_map(own_splits(assignment, &splits), |(), split| {
        assignment.check()?;
        let (length, mut copies) = (Cell::new(0), Copies::in_table(table, reader.has_values()));
        let hash_of = |id: &str| {
            length.set(id.len() as u64);
            xxh3_64(id.as_bytes())
        };
        let (mut rows, mut text_bytes) = (0, 0);
        // The size serves only advice. Whatever is wrong with the table is reported when it is joined.
        let _incomplete = reader.read_each(
            &splits[split],
            IdType::UNSIGNED,
            has_strings.then_some(&hash_of),
            &mut |id, number| {
                if !copies.has(to_record(id.unwrap_or_else(|id| id as u64), number)) {
                    (rows, text_bytes) = (rows + 1, text_bytes + length.get());
                }
                ControlFlow::Continue(())
            },
        );
        let bytes =
            (Table::bytes_of(rows, text_bytes) + rows * size_of::<Record>() as u64) * u64::from(has_strings);
        Ok(TableSize { rows, string_bytes: bytes, split_bytes: bytes })
    })?;
    let own = sizes.into_iter().fold(TableSize::default(), TableSize::merge);
    Ok(Some(assignment.mesh.all_reduce(own, TableSize::merge)?))
}

impl<'a> Rows<'a> {
    /// `None` if the job has no such table.
    pub fn open(files: TableFiles<'a>, table: VertexTable, ids: Option<IdType>) -> Result<Option<Rows<'a>>> {
        let TableFiles { assignment, job, store, budget } = files;
        let Some(url) = job.spec.input.url_of(table) else { return Ok(None) };
        let reader = open(assignment, job, store, table)?.expect("the listing is of the job's input");
        let values = if table == VertexTable::Initial { "initial values" } else { "weights" };
        let rules = Rules {
            url: url.clone(),
            values: reader.has_values().then_some(values),
            allows_copies: table == VertexTable::Seeds,
            counts_missing: table != VertexTable::Initial,
            keeps_repeats: false,
        };
        let decoders = Decoders::new(*budget);
        let (splits, reader) = (reader.splits(), reader.within(decoders.room()));
        let (extreme_ids, first_reads) = Default::default();
        Ok(Some(Rows { files, ids, extreme_ids, table, reader, decoders, splits, first_reads, rules }))
    }

    /// Yields ids that were taken modulo 2^64, and that some graphs could not tell from their own.
    pub fn extreme_ids(&self) -> impl Iterator<Item = i128> {
        self.extreme_ids.iter().filter_map(|id| id.get().copied())
    }

    fn wrapped(&self, id: Result<u64, i128>) -> u64 {
        let number = id.map_or_else(|negative| negative, i128::from);
        if number as u64 >> 63 == 1 {
            self.extreme_ids[usize::from(number > 0)].get_or_init(|| number);
        }
        number as u64
    }

    pub fn own_splits(&self) -> Vec<usize> {
        own_splits(self.files.assignment, &self.splits)
    }

    /// Returns the ids that no vertex of such a graph can have, as a negative one cannot in a graph of unsigned ids.
    pub fn read(&self, split: usize, take: &mut dyn FnMut(Record) -> Result<()>) -> Result<MissingIds> {
        self.read_into(split, &RefCell::default(), take)
    }

    /// The records have the numbers that the split's own table gives to their strings.
    pub fn read_strings(&self, split: usize) -> Result<(Table, Vec<Record>)> {
        let (table, mut records) = (RefCell::new(Table::default()), Vec::new());
        let admit = |bytes| self.files.budget.admit_on_each_thread(self.files.assignment, bytes);
        self.read_into(split, &table, &mut |record| {
            if records.len() == records.capacity() {
                admit(2 * size_of_val(&records[..]) as u64)?;
            }
            records.push(record);
            table.borrow_mut().admit_growth(admit)
        })?;
        Ok((table.into_inner(), records))
    }

    /// Checks that a split has not changed, once all members have read theirs. If none has changed since, they are of one version of the files.
    pub fn check_unchanged(&self, split: usize) -> Result<()> {
        self.reader.check_read(&self.splits[split]).map_err(failure::of_input)?;
        let (stamp, _) = self.first_reads.lock()[&split];
        let is_touched = self.reader.stamp(&self.splits[split]).is_some_and(|now| Some(now) != stamp);
        if is_touched { self.read(split, &mut |_| Ok(())).map(drop) } else { Ok(()) }
    }

    /// Hands each record to `take` once, even if the read starts again. Fails if an earlier call gave other records.
    fn read_into(
        &self,
        split: usize,
        table: &RefCell<Table>,
        take: &mut dyn FnMut(Record) -> Result<()>,
    ) -> Result<MissingIds> {
        let (TableFiles { assignment, job, .. }, ids) = (self.files, self.ids.unwrap_or(IdType::UNSIGNED));
        let stamp = self.reader.stamp(&self.splits[split]);
        let number_of = |id: &str| table.borrow_mut().number_of(id.as_bytes()).into();
        let strings = job.spec.input.ids.are_strings().then_some(&number_of as _);
        let (mut taken_rows, mut digest, mut impossible) = (0u64, 0u64, MissingIds::default());
        let mut copies = Copies::in_table(self.table, self.reader.has_values());
        let mut read = || {
            let (mut rows, mut taken) = (0, Ok(()));
            self.reader.read_each(&self.splits[split], ids, strings, &mut |id, number| {
                rows += 1;
                if rows > taken_rows {
                    taken_rows = rows;
                    let id = if self.ids.is_some() { id } else { Ok(self.wrapped(id)) };
                    match id.map(|id| to_record(id, number)) {
                        Ok(record) => {
                            digest = digest.wrapping_add(xxh3_64(bytemuck::cast_slice(&record)));
                            if !copies.has(record) {
                                taken = take(record);
                            }
                        }
                        Err(id) => impossible.add(id),
                    }
                }
                if taken.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            Ok(taken)
        };
        assignment.retry(Need::Essential, || self.decoders.run(&mut read)?)?;
        digest ^= table.borrow().digest();
        let (_, first_digest) = *self.first_reads.lock().entry(split).or_insert((stamp, digest));
        if digest == first_digest { Ok(impossible) } else { Err(Error::input_changed()) }
    }
}

pub fn own_splits(assignment: &Assignment, splits: &[TableSplit]) -> Vec<usize> {
    let (mesh, costs) = (&assignment.mesh, Vec::from_iter(splits.iter().map(TableSplit::bytes)));
    splits_for(
        mesh.rank(),
        &costs,
        &vec![&[][..]; mesh.members()],
        &assignment.plan.owners,
        &Claims::default(),
    )
}

/// A record is an id, the kind of its number, and that number's bits.
fn to_record(id: u64, number: Number) -> Record {
    match number {
        Number::U64(number) => [id, 0, number],
        Number::I64(number) => [id, 1, number.cast_unsigned()],
        Number::F64(number) => [id, 2, number.to_bits()],
    }
}

pub fn number_in([_, kind, bits]: Record) -> Number {
    match kind {
        0 => Number::U64(bits),
        1 => Number::I64(bits.cast_signed()),
        _ => Number::F64(f64::from_bits(bits)),
    }
}

//! The units of a file's columns.
//!
//! Parquet has types for dates and times, but none for durations. Arrow writes those as plain integers, and keeps their
//! units in a copy of its own schema in the footer.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::ColumnDescriptor;

use crate::reader::schema::Unit;

/// Returns the unit of each top-level field. That of a list is the unit of its items.
pub(super) fn units(metadata: &FileMetaData) -> Vec<Unit> {
    let schema = metadata.schema_descr();
    let mut units = vec![Unit::Plain; schema.root_schema().get_fields().len()];
    for index in 0..schema.num_columns() {
        units[schema.get_column_root_idx(index)] = declared_unit(&schema.column(index));
    }
    let arrow =
        note(metadata, "ARROW:schema").and_then(|text| STANDARD.decode(text).ok()).unwrap_or_default();
    for (field, unit) in units.iter_mut().enumerate() {
        *unit = duration_unit(&arrow, field).unwrap_or(*unit);
    }
    units
}

/// Returns what a writer has left in the footer under `key`.
pub(super) fn note<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|entry| entry.key == key)?.value.as_deref()
}

fn declared_unit(column: &ColumnDescriptor) -> Unit {
    let of_time = |unit: &TimeUnit| match unit {
        TimeUnit::MILLIS => Unit::Milliseconds,
        TimeUnit::MICROS => Unit::Microseconds,
        TimeUnit::NANOS => Unit::Nanoseconds,
    };
    match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Timestamp(time) | LogicalType::Time(time)), _) => of_time(&time.unit),
        // This is how Spark writes its timestamps, which count microseconds.
        _ if column.physical_type() == Type::INT96 => Unit::Microseconds,
        (Some(LogicalType::Unknown), _) => Unit::Any,
        (_, ConvertedType::DATE) => Unit::Days,
        (_, ConvertedType::TIMESTAMP_MILLIS | ConvertedType::TIME_MILLIS) => Unit::Milliseconds,
        (_, ConvertedType::TIMESTAMP_MICROS | ConvertedType::TIME_MICROS) => Unit::Microseconds,
        _ => Unit::Plain,
    }
}

/// Returns the unit of a top-level `field`, if Arrow's `message` calls it a duration. The numbers are those of the fields
/// in Arrow's `Message.fbs` and `Schema.fbs`.
fn duration_unit(message: &[u8], field: usize) -> Option<Unit> {
    const MESSAGE_HEADER: usize = 2;
    const SCHEMA_FIELDS: usize = 1;
    const FIELD_KIND: usize = 2;
    const FIELD_TYPE: usize = 3;
    const DURATION_KIND: u8 = 18;
    const DURATION_UNIT: usize = 0;
    // A message begins with its length, and since Arrow 0.15 with a marker before that.
    let buffer = FlatBuffer(message.strip_prefix(&[0xff; 4]).unwrap_or(message).get(4..)?);
    let schema = buffer.follow(buffer.field(buffer.follow(0)?, MESSAGE_HEADER)?)?;
    let fields = buffer.follow(buffer.field(schema, SCHEMA_FIELDS)?)?;
    let field = Some(field)
        .filter(|&it| buffer.bytes(fields).is_some_and(|count| it < u32::from_le_bytes(count) as usize))?;
    let field = buffer.follow(fields + 4 * (1 + field))?;
    if buffer.bytes(buffer.field(field, FIELD_KIND)?)? != [DURATION_KIND] {
        return None;
    }
    let Some(unit) = buffer.field(buffer.follow(buffer.field(field, FIELD_TYPE)?)?, DURATION_UNIT) else {
        return Some(Unit::Milliseconds);
    };
    let units = [Unit::Seconds, Unit::Milliseconds, Unit::Microseconds, Unit::Nanoseconds];
    units.get(usize::from(u16::from_le_bytes(buffer.bytes(unit)?))).copied()
}

/// Its methods take and return places in it, or `None` for one that lies outside.
struct FlatBuffer<'a>(&'a [u8]);

impl FlatBuffer<'_> {
    fn bytes<const N: usize>(&self, at: usize) -> Option<[u8; N]> {
        self.0.get(at..)?.first_chunk().copied()
    }

    /// Follows the offset that is stored `at` a place.
    fn follow(&self, at: usize) -> Option<usize> {
        at.checked_add(u32::from_le_bytes(self.bytes(at)?) as usize)
    }

    /// Finds a field of a `table`, unless it is left at its default.
    fn field(&self, table: usize, number: usize) -> Option<usize> {
        let layout = table.checked_add_signed(-(i32::from_le_bytes(self.bytes(table)?) as isize))?;
        let entry = |nth: usize| self.bytes(layout + 2 * nth).map(|it| usize::from(u16::from_le_bytes(it)));
        let offset = (2 * (number + 2) < entry(0)?).then(|| entry(number + 2))??;
        (offset > 0).then_some(table + offset)
    }
}

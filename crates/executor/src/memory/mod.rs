//! A worker's memory: its limit (`budget.rs`), what each stage needs (`estimate.rs`, `need.rs`, `building.rs`, `tables.rs`), whether that fits
//! (`admission.rs`), how the rest is used (`loading.rs`, `computing.rs`, `contracting.rs`, `growing.rs`), and what the
//! worker has (`system.rs`, `pool/`, `files.rs`, `monitor.rs`).

mod admission;
mod asker;
mod budget;
mod building;
mod computing;
mod contracting;
mod decoders;
mod estimate;
mod files;
mod growing;
mod loading;
mod monitor;
mod need;
mod pool;
mod records;
mod system;
mod table_size;
mod tables;

pub use lockstep_engine::{allowing_huge_pages, decline_huge_pages};

pub use self::asker::Asker;
pub use self::budget::{Budget, admit_code, lend_to_links, threads};
pub use self::computing::Room;
pub use self::decoders::Decoders;
pub use self::files::{count_own_binary, set_checkpoint_bytes};
pub use self::growing::GrowingValues;
pub use self::loading::LoadingRoom;
pub use self::pool::PoolAllocator;
pub use self::records::PagedRecords;
pub use self::system::{
    free_eagerly, free_heap_eagerly, keep_freed_memory, never_keep_freed_memory, private_resident_bytes,
    resident_and_peak_bytes, return_code_pages, reusing_freed_memory, set_replica_bytes,
};
pub use self::table_size::TableSize;

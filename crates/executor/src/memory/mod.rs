//! A worker's memory: what each stage will take (`budget.rs`), and what the process has (`system.rs`).

mod asker;
mod budget;
mod decoders;
mod system;

pub use self::asker::Asker;
pub use self::budget::{Budget, LoadingRoom, Room, Stranded, lend_to_links, no_room_for_messages, threads};
pub use self::decoders::Decoders;
pub use self::system::{
    allowing_huge_pages, decline_huge_pages, free_eagerly, keep_freed_memory, private_resident_bytes,
    resident_and_peak_bytes, return_code_pages,
};

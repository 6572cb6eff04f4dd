//! The first stage of loading: the input's splits are assigned to members (`assign.rs`), and each parses its own
//! once (`input.rs`) into spools (`spool.rs`), from which all later stages replay them.

mod adopted;
mod assign;
mod claims;
mod digest;
mod evictor;
mod input;
mod listing;
mod speed;
mod spool;
mod spooled_strings;
mod string_ids;
mod takeover;

pub use self::adopted::Adopted;
pub use self::assign::splits_for;
pub use self::claims::Claims;
pub use self::evictor::SpoolEvictor;
pub use self::input::has_undirected_program;
pub use self::listing::read_listing;
pub use self::spool::{Replayed, SplitCounts, SpoolMap, Spools};
pub use self::string_ids::{Runs, StringNumbers};

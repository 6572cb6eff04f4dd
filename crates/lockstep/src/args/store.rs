//! The options of `lockstep store`.

use clap::Subcommand;

use super::StoreArg;

#[derive(Subcommand)]
pub enum StoreCommand {
    /// Update the store of an earlier release; stop its cluster first, and run this again if it is interrupted
    Migrate(StoreArg),
    /// Take a copy of a store into use, with a new id and secret; its open jobs are held until `lockstep resume`
    Adopt(StoreArg),
    /// Allow this URL too, for the same store that has been moved or is mounted elsewhere
    Alias(StoreArg),
}

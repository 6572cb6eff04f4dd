//! The options of `lockstep store`.

use clap::{Args, Subcommand};

use super::{FstabArg, StoreArg};

#[derive(Subcommand)]
pub enum StoreCommand {
    /// Update the store of an earlier release; stop its cluster first, and run this again if it is interrupted
    Migrate(UpkeepArgs),
    /// Take a copy of a store into use, with a new id and secret; its open jobs are held until `lockstep resume`
    Adopt(UpkeepArgs),
    /// Allow this URL too, for the same store that has been moved or is mounted elsewhere
    Alias(UpkeepArgs),
}

#[derive(Args)]
pub struct UpkeepArgs {
    #[command(flatten)]
    pub store: StoreArg,
    #[command(flatten)]
    pub fstab: FstabArg,
}

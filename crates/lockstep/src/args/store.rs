//! The options of `lockstep store`.

use clap::{Args, Subcommand};

use super::{FstabArg, StoreArg, values};

#[derive(Subcommand)]
pub enum StoreCommand {
    /// Update the store of an earlier release; stop its cluster first, and run this again if it is interrupted
    Migrate(UpkeepArgs),
    /// Take a copy of a store into use, with a new id and secret; its open jobs are held until `lockstep resume`
    Adopt(UpkeepArgs),
    /// Allow this URL too, for the same store that has been moved or is mounted elsewhere
    Alias(UpkeepArgs),
    /// Copy a store to a new folder or bucket prefix, even while its cluster runs, and check the copy
    Backup {
        /// A place that is new or empty; the copy holds the jobs' programs and data, so keep it as private as the store
        #[arg(value_name = "DEST", value_parser = values::url)]
        destination: String,
        #[command(flatten)]
        args: UpkeepArgs,
    },
}

#[derive(Args)]
pub struct UpkeepArgs {
    #[command(flatten)]
    pub store: StoreArg,
    #[command(flatten)]
    pub fstab: FstabArg,
}

//! `store migrate`, `adopt`, `alias` and `backup`, and `resume` for the jobs that an adopted store holds.

use anyhow::{Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use lockstep_node::{Client, admin};
use lockstep_protocol::JobState;

use crate::args::{CancelArgs, StoreCommand};
use crate::display;

pub fn store(command: StoreCommand) -> Result<()> {
    let (StoreCommand::Migrate(args)
    | StoreCommand::Adopt(args)
    | StoreCommand::Alias(args)
    | StoreCommand::Backup { args, .. }) = &command;
    let store = &args.store;
    args.fstab.apply();
    match &command {
        StoreCommand::Migrate(_) => match admin::migrate(&store.url)? {
            None => display::note(format_args!("the store {} is up to date", store.url)),
            Some(notes) => {
                notes.iter().for_each(display::note);
                display::note(format_args!("the store {} is migrated", store.url));
            }
        },
        StoreCommand::Adopt(_) => {
            for job in admin::adopt(&store.url)? {
                display::note(format_args!("job {job} is held until `lockstep resume` or `lockstep cancel`"));
            }
            display::note(format_args!("the store {} is adopted, and has a new secret and token", store.url));
        }
        StoreCommand::Alias(_) => display::note(format_args!(
            "the store may be used as {}",
            admin::alias(&store.url)?.join(" and as ")
        )),
        StoreCommand::Backup { destination, .. } => {
            let totals = admin::back_up(&store.url, destination)?;
            let (files, size) = (HumanCount(totals.files), HumanBytes(totals.bytes));
            for job in &totals.outrunners {
                display::note(format_args!(
                    "job {job} changes faster than it is copied, so a restore would set it further back than to its last \
                     checkpoint; to avoid that, stop the coordinators during a backup"
                ));
            }
            display::note(format_args!("the store is backed up in {destination}: {files} files, {size}"));
        }
    }
    Ok(())
}

pub fn resume(args: CancelArgs) -> Result<()> {
    let status = Client::connect(&args.store.url)?.resume(&args.job)?;
    let outcome = format!("job {} is {}", status.job, display::state_and_reason(&status));
    ensure!(!matches!(status.state, JobState::Failed | JobState::Cancelled), outcome);
    display::note(outcome);
    Ok(())
}

//! Where Lockstep keeps a user's notes, which outlast the restore of a store.

use std::env;
use std::path::PathBuf;

use lockstep_protocol::StoreId;
use lockstep_store::Store;

/// Returns one of the folders in which Lockstep keeps this user's state.
pub(crate) fn open_state(folder: &str) -> Option<Store> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = state.or(env::home_dir().map(|home| home.join(".local/state")))?;
    Store::open(state.join("lockstep").join(folder).to_str()?).ok()
}

/// Returns the URLs to which this user has seen the store move.
pub(crate) fn moved_to(id: StoreId) -> Vec<String> {
    let note = note_of_move(id).and_then(|(notes, name)| notes.get(&name).ok());
    note.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default()
}

pub(crate) fn note_of_move(id: StoreId) -> Option<(Store, String)> {
    Some((open_state("moves")?, format!("{:016x}.json", id.0)))
}

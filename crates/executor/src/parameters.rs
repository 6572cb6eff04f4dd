//! A job's parameters before its string ids have numbers.

use std::collections::BTreeMap;

use lockstep_program::Parameters;
use lockstep_protocol::Ids;

/// Returns a job's `parameters` as its program can take them before the graph is loaded.
pub fn with_stand_ins(ids: Ids, parameters: &BTreeMap<String, String>) -> BTreeMap<String, String> {
    if ids == Ids::Number {
        parameters.clone()
    } else {
        Parameters::with_string_ids(parameters.clone(), ids == Ids::Binary, [])
    }
}

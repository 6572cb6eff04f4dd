//! Makes the final aggregators fit for the job's report: with the user's own ids, and of a bounded size.

use lockstep_engine::{Plan, Result};
use lockstep_net::Mesh;
use lockstep_program::Json;
use lockstep_protocol::Summary;

use crate::strings::strings_of;

/// The aggregators go into the log with the job's end. The 4,096 numbers of a Python program take up to 100 KiB.
const MOST_REPORTED_KIB: usize = 256;

/// Puts strings in place of the ids in the aggregators of these `names`. They hold nothing else.
/// What is no vertex, such as the identity of a minimum, becomes null. All members call this together.
pub fn spell(summary: &mut Summary, names: &[&str], mesh: &Mesh, plan: &Plan) -> Result<()> {
    let of_ids = summary.aggregators.iter_mut().filter(|(name, _)| names.contains(&name.as_str()));
    let (mut values, reported): (Vec<_>, Vec<_>) = of_ids.map(|(_, it)| (it.to_json(), it)).unzip();
    let mut ids = Vec::new();
    values.iter_mut().for_each(|value| change_leaves(value, &mut |leaf| ids.extend(leaf.as_u64())));
    let strings = strings_of(mesh, plan, ids)?;
    for (reported, mut value) in reported.into_iter().zip(values) {
        change_leaves(&mut value, &mut |leaf| match leaf.as_u64() {
            Some(id) => *leaf = strings.get(&id).cloned().into(),
            None if leaf.is_string() => {}
            None => *leaf = Json::Null,
        });
        *reported = value.into();
    }
    Ok(())
}

/// Gives their signs to the ids in the aggregators of these `names`, which hold nothing else.
pub fn sign(summary: &mut Summary, names: &[&str]) {
    for (_, reported) in summary.aggregators.iter_mut().filter(|(name, _)| names.contains(&name.as_str())) {
        let mut value = reported.to_json();
        change_leaves(&mut value, &mut |leaf| {
            if let Some(id) = leaf.as_u64() {
                *leaf = id.cast_signed().into();
            }
        });
        *reported = value.into();
    }
}

fn change_leaves(value: &mut Json, change: &mut dyn FnMut(&mut Json)) {
    match value {
        Json::Array(items) => items.iter_mut().for_each(|item| change_leaves(item, change)),
        Json::Object(fields) => fields.values_mut().for_each(|field| change_leaves(field, change)),
        leaf => change(leaf),
    }
}

/// Each aggregator is either whole, or replaced by a sentence that says why it is left out.
pub fn bounded(mut summary: Summary) -> Summary {
    let sized = summary.aggregators.values_mut().map(|value| (value.to_json().to_string().len(), value));
    let (mut sized, mut room) = (Vec::from_iter(sized), MOST_REPORTED_KIB << 10);
    sized.sort_by_key(|&(bytes, _)| bytes);
    for (bytes, value) in sized {
        if bytes > room {
            let why = format!(
                "left out: it has {bytes} bytes, and a report holds {MOST_REPORTED_KIB} KiB of aggregators"
            );
            *value = Json::from(why).into();
        }
        room = room.saturating_sub(bytes);
    }
    summary
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn negative_ids_get_their_signs_at_any_depth_and_counts_stay_as_they_are() {
        let nested = |id: Json| Json::from(vec![Json::from(vec![id, 2.into()]), Json::Null]);
        let aggregators = ["ids", "counts"].map(|name| (name.into(), nested(u64::MAX.into()).into()));
        let mut summary = Summary { aggregators: aggregators.into(), ..Summary::default() };
        sign(&mut summary, &["ids"]);
        assert_eq!(summary.aggregators["ids"].to_json(), nested((-1).into()));
        assert_eq!(summary.aggregators["counts"].to_json(), nested(u64::MAX.into()));
    }

    #[test]
    fn only_the_longest_aggregators_are_left_out_and_they_say_so() {
        let ones = |count: usize| Json::from(vec![1; count]);
        let aggregators =
            [("a", 100_000), ("b", 50_000)].map(|(name, count)| (name.into(), ones(count).into()));
        let Summary { aggregators, .. } =
            bounded(Summary { aggregators: aggregators.into(), ..Summary::default() });
        assert!(aggregators["a"].to_json().as_str().unwrap().starts_with("left out: it has 200001 bytes"));
        assert_eq!(aggregators["b"].to_json(), ones(50_000));
    }
}

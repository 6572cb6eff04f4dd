//! The vertices that have left the graph, and how the results are mapped back to them.
//!
//! Invariant: each vertex of the input is either in the present graph or in exactly one generation. Its group is in the same
//! generation only if the group was removed, and otherwise in a later one or in the graph.

use lockstep_graph::Numbering;
use lockstep_net::Mesh;
use lockstep_program::Program;

use super::records::Records;
use crate::mirrors::MirrorIndex;
use crate::{CallScope, Error, PageBuffer, PageKind, Plan, Result, parallel_calls};

/// The vertices that one change has retired, each with its group and its last value. They stay with the shard that they were in.
pub(super) type Generation<V> = Vec<Records<(u64, V)>>;

/// Gives all vertices of the `input` their `values`, once the last has retired. All members call this together.
pub(super) fn expand<P: Program>(
    mesh: &Mesh,
    program: &P,
    input: &Plan,
    history: Vec<Generation<P::Value>>,
    mut values: Vec<&mut [P::Value]>,
) -> Result<()> {
    for generation in history.into_iter().rev() {
        let own = Records::deliver(mesh, input, &generation)?;
        parallel_calls(input.shards.iter().zip(own).zip(&mut values), |(), ((shard, own), values)| {
            own.for_each(shard, &mut |vertex, (_, value)| {
                values[vertex] = value;
                Ok(())
            })
        })?;

        let list_groups = |shard: usize, ids: &mut Vec<u64>| {
            CallScope::Data.run(|| {
                generation[shard].for_each(&mut |id, (group, _)| {
                    ids.extend((group != id).then_some(group));
                    Ok(())
                })
            })
        };
        let keep =
            |_, numbering: &mut Numbering| input.pager.keep(PageKind::Temporary, numbering.numbers.clone());
        let unknown = |_| Error::misfit("a contracted vertex");
        let (mirrors, numbers) = MirrorIndex::subscribe(mesh, input, list_groups, keep, unknown)?;
        let (published, _) = mirrors.publish(mesh, input, |shard, vertices, out| {
            vertices
                .iter()
                .for_each(|&vertex| lockstep_program::Datum::encode(&values[shard][vertex as usize], out));
        })?;
        let shards = generation.into_iter().zip(numbers).zip(published);
        let of_groups =
            parallel_calls(shards, |of_mirrors: &mut Vec<P::Value>, ((retired, numbers), published)| {
                published.read(of_mirrors)?;
                let (mut buffer, mut out) = (PageBuffer::default(), Records::default());
                let mut numbers = numbers.read_as::<u32>(&mut buffer)?.iter();
                retired.for_each(
                    &mut |id, (group, _)| match (group != id).then(|| numbers.next()).flatten() {
                        Some(&mirror) => out.push(id, &of_mirrors[mirror as usize], &input.pager),
                        None => Ok(()),
                    },
                )?;
                out.close(&input.pager).map(|()| out)
            })?;

        let of_groups = Records::deliver(mesh, input, &of_groups)?;
        parallel_calls(
            input.shards.iter().zip(of_groups).zip(&mut values),
            |(), ((shard, of_groups), values)| {
                of_groups.for_each(shard, &mut |vertex, of_group| {
                    program.expand(&mut values[vertex], &of_group);
                    Ok(())
                })
            },
        )?;
    }
    Ok(())
}

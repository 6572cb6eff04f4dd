//! Divides a finished plan into its two lanes, by what [`sinks`](super::sinks) has found.

use lockstep_net::Mesh;

use super::lanes;
use super::shard::{SinkDegrees, Sinks};
use super::sinks::{Found, exchange};
use crate::dense::lane::{Division, Masks};
use crate::{Plan, Result, parallel_map};

impl Plan {
    /// Gives sinks their own lane, by the `masks` that the owners have [replied](Found::reply) with. All members call this together, and
    /// say alike whether relays combine any tape of this plan.
    pub(super) fn divide(
        &mut self,
        mesh: &Mesh,
        (Found { sinks, firsts, .. }, mut masks): (Found, Masks),
        any_sink: u64,
        is_combined: bool,
    ) -> Result<()> {
        let to_row = self.relay_buffers.divide(&masks, &self.pager)?;
        if is_combined && (2..mesh.members()).contains(&mesh.routes().rows()) {
            masks.extend(exchange(mesh, to_row, (), |(), ()| ())?.0);
        }
        self.home.iter_mut().try_for_each(|home| home.sent_lists.divide(&masks))?;
        let mut sink_waves = Vec::new();
        for wave in std::mem::take(&mut self.waves) {
            mesh.interrupt().check()?;
            let [main, to_sinks] = lanes::divide(wave, &masks, &self.pager)?;
            self.waves.push(main);
            sink_waves.push(to_sinks);
        }
        self.main_waves = self.waves.len();
        self.waves.extend(sink_waves);

        let mut tiles = vec![Vec::new(); self.shards.len()];
        self.waves[self.main_waves..]
            .iter()
            .flat_map(|wave| wave.all_tiles())
            .for_each(|tile| tiles[tile.shard as usize].push(tile));
        let shards = self.shards.iter_mut().zip(tiles).zip(sinks.into_iter().zip(firsts));
        parallel_map(shards, |(), ((shard, tiles), (vertices, first))| {
            let division = Division::of_vertices(&vertices, shard.ids.len());
            let ([main, receive_maps], _) = shard.receive_maps.divide(&division, &self.pager)?;
            let reached = Vec::from_iter(shard.reached.iter().zip(&vertices).map(|(all, sinks)| all & sinks));
            shard.reached.iter_mut().zip(&vertices).for_each(|(all, sinks)| *all &= !sinks);
            let degrees = SinkDegrees::count(shard, &tiles, &self.pager)?;
            let addressee = first.unwrap_or(any_sink);
            (shard.receive_maps, shard.sinks) =
                (main, Some(Sinks { vertices, receive_maps, reached, degrees, addressee, any_sink }));
            Ok(())
        })
        .map(drop)
    }
}

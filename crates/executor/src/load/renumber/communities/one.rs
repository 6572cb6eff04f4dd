use super::*;
use crate::all_to_all::{draw, hash};
use lockstep_net::Mesh;
use lockstep_protocol::{Exchange, Rank};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

fn cpu(id: ClockId) -> f64 {
    let t = clock_gettime(id);
    t.tv_sec as f64 + t.tv_nsec as f64 * 1e-9
}
fn now() -> f64 {
    cpu(ClockId::ThreadCPUTime)
}
const H: usize = 16384;
const OWN: usize = 48;

/// Whole homes of a million edges each, among 16,384 that are made up.
#[test]
#[ignore]
fn homes() {
    let owners = Vec::from_iter((0..H).map(|it| Rank(u32::from(it >= OWN))));
    let meshes = Mesh::on_loopback(2, Exchange::Direct, Duration::from_secs(600)).unwrap();
    crate::memory::reusing_freed_memory(|| {
        std::thread::scope(|scope| {
            for mesh in &meshes {
                let owners = &owners;
                scope.spawn(move || {
                    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
                        let all = &AllToAll::new(mesh, owners, &|_| true, &drop);
                        let f = Fingerprints::new(all, 1 << 34);
                        let own = if mesh.rank() == Rank(0) { 0..OWN } else { 0..0 };
                        let voter =
                            |home: usize, nth: u64| f.first_at(home) + draw(nth, home as u64, f.first_at(1));
                        let mut times = Vec::new();
                        let runs = Vec::from_iter(own.clone().map(|home| {
                            let mut runs = all.new_batches();
                            for lot in 0..5000u64 {
                                let column = Vec::from_iter((10 * lot..10 * lot + 10).flat_map(|v| {
                                    [1 << f.bits | voter(home, v)].into_iter().chain(
                                        (0..draw(v, 1, 25))
                                            .map(move |l| hash(v << 8 | l, home as u64) >> (64 - f.bits)),
                                    )
                                }));
                                runs.add_columns(lot % 512, [&column]);
                            }
                            runs
                        }));
                        let t = now();
                        let mut homes = all
                            .step(own.clone().zip(runs), |(home, runs), outbox| {
                                Electorate::subscribe(all, f, home, links::choose(all, f, runs, &[])?, outbox)
                            })
                            .unwrap()
                            .results;
                        times.push(now() - t);
                        let lists = Vec::from_iter(own.map(|home| {
                            let mut lists = all.new_batches();
                            for other in 0..H as u64 {
                                let mut targets = Vec::from_iter(
                                    (0..26 + draw(other, 2, 20))
                                        .map(|l| voter(home, draw(other << 8 | l, 3, 66_000))),
                                );
                                targets.sort_unstable();
                                let mut last = f.first_at(home);
                                lists.add_columns(
                                    other,
                                    [&Vec::from_iter(
                                        targets.iter().map(|&it| it - std::mem::replace(&mut last, it)),
                                    )],
                                );
                            }
                            lists
                        }));
                        let t = now();
                        all.step(homes.iter_mut().zip(lists), |(home, lists), outbox| {
                            home.enrol(all, f, lists, outbox)
                        })
                        .unwrap();
                        times.push(now() - t);
                        let news_for = |lists: &Lists, salt: u64, blanks: u64| {
                            let (mut news, mut column, mut buffer) =
                                (all.new_batches(), Vec::new(), PageBuffer::default());
                            for (other, list) in lists.open(all, &mut buffer).unwrap().iter() {
                                let label = |it: u32| {
                                    let r = hash(u64::from(it) << 14 | other as u64, salt);
                                    if r % 4 < blanks { BLANK } else { label_from(r % 97) }
                                };
                                if write_news(list, label, &mut column) {
                                    news.add_columns(other as u64, [&column]);
                                }
                            }
                            news
                        };
                        let news = Vec::from_iter(homes.iter().map(|it| news_for(&it.sources, 1, 1)));
                        let t = now();
                        all.map(homes.iter_mut().zip(news), |(home, news)| home.make_ballots(all, news))
                            .unwrap();
                        times.push(now() - t);
                        homes.iter_mut().for_each(|it| it.news = vec![news_for(&it.link_places, 2, 2)]);
                        let t = now();
                        all.step(homes.iter_mut(), |home, outbox| home.vote(all, 5, outbox)).unwrap();
                        times.push(now() - t);
                        if mesh.rank() == Rank(0) {
                            println!(
                                "\nR {:.1?}",
                                Vec::from_iter(times.iter().map(|it| it * 1e3 / OWN as f64))
                            );
                        }
                    })
                });
            }
        })
    });
}

/// One member's inboxes in four turns, with a cold cache for each sender. Nanoseconds a batch.
#[test]
#[ignore]
fn inboxes() {
    let (owners, mesh) = (
        [Rank(0); 1024],
        Mesh::on_loopback(1, Exchange::Direct, Duration::from_secs(600)).unwrap().remove(0),
    );
    crate::memory::reusing_freed_memory(|| {
        rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
            let pager = lockstep_engine::Pager::new(std::env::temp_dir());
            pager.allow(1 << 40).unwrap();
            let all = AllToAll::new(&mesh, &owners, &|_| true, &drop).paged_by(Some(&pager), 256 << 10);
            let (junk, column) = (
                parking_lot::Mutex::new(vec![1u64; 1 << 19]),
                Vec::from_iter((0..16).map(|it| hash(it, 1) >> 40)),
            );
            let (t, mut idle, mut kept) = (cpu(ClockId::ProcessCPUTime), 0.0, Vec::new());
            for _ in 0..4 {
                let step = all
                    .step(0..1024u64, |sender, outbox| {
                        let t = now();
                        junk.lock().iter_mut().for_each(|it| *it += 1);
                        let idle = now() - t;
                        outbox.set_label(sender)?;
                        (0..1024).try_for_each(|home| {
                            outbox.send_columns(home, [&column[..4 + draw(sender, home as u64, 12) as usize]])
                        })?;
                        Ok(idle)
                    })
                    .unwrap();
                idle += step.results.iter().sum::<f64>();
                kept.push(step.delivered);
            }
            println!("\nR {:.0}", (cpu(ClockId::ProcessCPUTime) - t - idle) * 1e9 / (4 << 20) as f64);
        })
    });
}

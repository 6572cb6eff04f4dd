//! A crawl with its pages numbered in the order of their URLs.
//!
//! A site is a run of consecutive pages, and seven links in ten stay within it. A quarter of the pages
//! dangle; the rest have about 21 links each. One link in ten goes to one of eight hubs, half of them
//! to the largest. The middle page is a directory, which links to pages anywhere.

use std::ops::Range;

use crate::Edge;
use crate::random::{Permutation, Random};

const DANGLING_PERCENT: u64 = 25;
const MEAN_LINKS: f64 = 21.0;
const MOST_LINKS: u64 = 2000;
const HUBS: u32 = 8;
const DEFAULT_DIRECTORY_LINKS: u64 = 16;
/// A run of pages this short is always one site.
const SMALL_SITE_PAGES: u64 = 16;
const LARGEST_SITE_PAGES: u64 = 50_000;

#[derive(Clone, Debug)]
pub(crate) struct Web {
    pages: u64,
    directory_links: u64,
    page_by_popularity: Permutation,
    sites: Random,
    links: Random,
}

impl Web {
    pub fn new(scale: u32, directory_links: Option<u64>, mut random: Random) -> Web {
        Web {
            pages: 1 << scale,
            directory_links: directory_links.unwrap_or(DEFAULT_DIRECTORY_LINKS),
            page_by_popularity: Permutation::new(scale, &mut random),
            sites: random.fork(0),
            links: random.fork(1),
        }
    }

    pub fn directory(&self) -> u64 {
        self.pages / 2
    }

    pub fn directory_links(&self) -> u64 {
        self.directory_links
    }

    pub fn edges(&self, sources: Range<u64>, mut sink: impl FnMut(Edge)) {
        let mut site = 0..0;
        for source in sources {
            let mut link_to = |target| sink(Edge { source, target, weight: 1.0 });
            let mut random = self.links.fork(source);
            if source == self.directory() {
                (0..self.directory_links).for_each(|_| link_to(random.below(self.pages)));
            } else if !random.percent(DANGLING_PERCENT) {
                if !site.contains(&source) {
                    site = self.site_of(source);
                }
                (0..link_count(&mut random)).for_each(|_| link_to(self.target(source, &site, &mut random)));
            }
        }
    }

    /// Cuts all pages at random, again and again, following the side that holds `page`. Each choice
    /// depends only on the run being cut, so all pages of a site agree on it.
    fn site_of(&self, page: u64) -> Range<u64> {
        let mut run = 0..self.pages;
        loop {
            let mut random = self.sites.fork(run.start).fork(run.end);
            let pages = run.end - run.start;
            if pages <= SMALL_SITE_PAGES || (pages <= LARGEST_SITE_PAGES && random.percent(12)) {
                return run;
            }
            let cut = random.within(run.start + 1..run.end);
            run = if page < cut { run.start..cut } else { cut..run.end };
        }
    }

    fn target(&self, source: u64, site: &Range<u64>, random: &mut Random) -> u64 {
        let site_pages = site.end - site.start;
        match random.below(100) {
            // A page nearby, in either direction, wrapping round the site.
            0..50 => {
                let distance = 1 + random.skewed_below(site_pages);
                let forward = if random.percent(50) { distance } else { site_pages - distance };
                site.start + (source - site.start + forward) % site_pages
            }
            // The site's navigation, which favours its first pages.
            50..70 => site.start + random.skewed_below(site_pages),
            70..90 => self.page_by_popularity.apply(random.skewed_below(self.pages)),
            _ => self.page_by_popularity.apply(random.bits().trailing_zeros().min(HUBS - 1).into()),
        }
    }
}

/// At least 1, with a Pareto tail.
fn link_count(random: &mut Random) -> u64 {
    let pareto = 1.0 / (1.0 - random.fraction()).sqrt() - 1.0;
    (1 + (MEAN_LINKS * pareto) as u64).min(MOST_LINKS)
}

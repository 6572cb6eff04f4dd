//! Turns ids into dense numbers that keep their order.

/// Its buffers are reused from call to call, as fresh memory costs more than the work itself.
#[derive(Default)]
pub struct Numbering {
    /// The ids of the last call, ascending, each once.
    pub distinct: Vec<u64>,
    /// For each id of the last call, its index in `distinct`.
    pub numbers: Vec<u32>,
    /// A bitmap over the ids' range, with the number of set bits before each word.
    words: Vec<(u64, u32)>,
    /// An open-addressed table of ids, with the order in which they were first seen.
    table: Vec<(u64, u32)>,
    renumbered: Vec<u32>,
}

const VACANT: u32 = u32::MAX;

impl Numbering {
    /// There must be fewer than 2^32 - 1 ids.
    pub fn number(&mut self, ids: &[u64]) {
        assert!(ids.len() < VACANT as usize);
        self.distinct.clear();
        self.numbers.clear();
        let Some(&first) = ids.first() else { return };
        let (least, most) =
            ids.iter().fold((first, first), |(least, most), &id| (least.min(id), most.max(id)));
        let words = (most - least) / 64 + 1;
        if words <= ids.len() as u64 {
            self.by_bitmap(ids, least, words as usize)
        } else {
            self.by_table(ids)
        }
    }

    fn by_bitmap(&mut self, ids: &[u64], least: u64, words: usize) {
        self.words.clear();
        self.words.resize(words, (0, 0));
        let words = &mut self.words[..];
        for id in ids {
            words[((id - least) / 64) as usize].0 |= 1 << ((id - least) % 64);
        }
        for (index, (bits, before)) in words.iter_mut().enumerate() {
            *before = self.distinct.len() as u32;
            let mut left = *bits;
            while left != 0 {
                self.distinct.push(least + index as u64 * 64 + u64::from(left.trailing_zeros()));
                left &= left - 1;
            }
        }
        self.numbers.extend(ids.iter().map(|id| {
            let (bits, before) = words[((id - least) / 64) as usize];
            before + (bits & ((1 << ((id - least) % 64)) - 1)).count_ones()
        }));
    }

    fn by_table(&mut self, ids: &[u64]) {
        self.clear_table((ids.len() / 4).max(16).next_power_of_two());
        for &id in ids {
            let place = self.place_of(id);
            if self.table[place].1 == VACANT {
                self.table[place] = (id, self.distinct.len() as u32);
                self.distinct.push(id);
            }
            self.numbers.push(self.table[place].1);
            if self.distinct.len() * 2 > self.table.len() {
                self.grow_table();
            }
        }
        self.table.retain(|&(_, seen)| seen != VACANT);
        self.table.sort_unstable_by_key(|&(id, _)| id);
        self.renumbered.resize(self.table.len(), 0);
        for (number, &(id, seen)) in self.table.iter().enumerate() {
            self.distinct[number] = id;
            self.renumbered[seen as usize] = number as u32;
        }
        self.numbers.iter_mut().for_each(|number| *number = self.renumbered[*number as usize]);
    }

    fn clear_table(&mut self, places: usize) {
        self.table.clear();
        self.table.resize(places, (0, VACANT));
    }

    fn grow_table(&mut self) {
        self.clear_table(self.table.len() * 2);
        for (seen, &id) in self.distinct.iter().enumerate() {
            let place = self.place_of(id);
            self.table[place] = (id, seen as u32);
        }
    }

    /// Where `id` is, or belongs.
    #[inline]
    fn place_of(&self, id: u64) -> usize {
        let mask = self.table.len() - 1;
        let product = u128::from(id) * 0x9e37_79b9_7f4a_7c15;
        let mut place =
            ((product >> 64) as u64 ^ product as u64).wrapping_mul(0xd6e8_feb8_6659_fd93) as usize >> 31;
        while self.table[place & mask].1 != VACANT && self.table[place & mask].0 != id {
            place += 1;
        }
        place & mask
    }
}

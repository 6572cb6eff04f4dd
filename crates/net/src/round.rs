//! One round of a two-dimensional all-to-all: a hop along the rows of workers, and then a hop across them.
//!
//! Each hop has a barrier of its own links. A member ends the second only after the first has opened,
//! so by then it has passed on all that its row gave it, and knows that the whole row has ended. When
//! the second opens too, every member has ended, and every frame for this one has arrived.
//!
//! With trunks, the second hop is three: out to the gateways, across, and in. Each ends in the same way.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_protocol::Rank;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;

use crate::cost::Cost;
use crate::mesh_state::Shared;
use crate::receive::Receive;
use crate::traffic::{Meanwhile, Traffic};
use crate::{Error, Hop};

pub struct Round<'a, E> {
    mesh: &'a Shared,
    traffic: Traffic<'a, E>,
}

/// A round whose first hop is over.
pub struct SecondHop<'a, E>(Round<'a, E>);

impl<'a, E: From<Error>> Round<'a, E> {
    pub(crate) fn new(mesh: &'a Shared, receive: Receive<'a, E>) -> Self {
        Round { mesh, traffic: Traffic::new(mesh, receive) }
    }

    /// Sends a payload that stands for `messages` messages to any member, this one included.
    pub fn send(&self, to: Rank, messages: u64, payload: Vec<u8>) -> Result<(), E> {
        self.traffic.send(to, messages, payload, 0)
    }

    /// As [`Self::send`], for a payload that refers to so many `lent_bytes` in [shared memory](crate::SharedMemory). It counts as
    /// that many bytes sent.
    pub fn send_reference(
        &self,
        to: Rank,
        messages: u64,
        payload: Vec<u8>,
        lent_bytes: usize,
    ) -> Result<(), E> {
        let more_bytes = lent_bytes.saturating_sub(payload.len()) as u64;
        self.traffic.send(to, messages, payload, more_bytes)
    }

    /// See [`Mesh::first_of`](crate::Mesh::first_of).
    pub fn members_in_turn(&self) -> impl Iterator<Item = Rank> + use<E> {
        let members = self.mesh.routes.members();
        let first = self.mesh.first_of(members) as u32;
        (first..members as u32).chain(0..first).map(Rank)
    }

    /// Has this member `work` while it would otherwise sleep at the end of a hop. That time still counts as waited, and the work may be left undone.
    pub fn meanwhile(mut self, work: Meanwhile<'a>) -> Self {
        self.traffic.meanwhile = Some(work);
        self
    }

    /// As [`Self::meanwhile`], for `work` that the member must do anyway but that no peer waits for. It comes first, and its time counts
    /// neither as waited nor as spent on links. This makes the round's end a fuzzy barrier (Gupta, 1989).
    pub fn with_own_work(mut self, work: Meanwhile<'a>) -> Self {
        self.traffic.own_work = Some(work);
        self
    }

    /// Ends this member's sending, and returns when all members have and all their frames are received.
    pub fn finish(self) -> Result<(), E> {
        let (second_hop, _) = self.turn(())?;
        second_hop.finish(()).map(drop)
    }

    /// Ends the first hop with a note to the row. Returns when all that the row sent to this member is
    /// received, and gives the row's notes by rank.
    pub fn turn<T: Serialize + DeserializeOwned>(self, note: T) -> Result<(SecondHop<'a, E>, Vec<T>), E> {
        let (routes, own) = (&self.mesh.routes, self.mesh.options.rank);
        let notes = self.end(Hop::Along, note, routes.row(routes.row_of(own)))?;
        Ok((SecondHop(self), notes))
    }

    /// Returns the notes of `speakers`, of whom this member is one.
    fn end<T: Serialize + DeserializeOwned>(
        &self,
        hop: Hop,
        note: T,
        speakers: impl ExactSizeIterator<Item = Rank>,
    ) -> Result<Vec<T>, E> {
        if speakers.len() == 1 {
            self.mesh.interrupt.check()?;
            return Ok(vec![note]);
        }
        let mut heard = match hop == Hop::Across && self.mesh.routes.has_trunks() {
            true => self.end_over_trunks(encode(&note))?,
            false => self.traffic.end(hop, encode(&note))?,
        };
        let (own, mut own_note) = (self.mesh.options.rank, Some(note));
        let note_of = |speaker| match own_note.take_if(|_| speaker == own) {
            Some(note) => Ok(note),
            None => {
                let missing = || Error::Mismatch(speaker, "had its note left out".into());
                Ok(decode(speaker, &heard.remove(&speaker).ok_or_else(missing)?)?)
            }
        };
        speakers.map(note_of).collect()
    }

    /// Each gateway tells its row the notes of the rows that it has heard. They are returned as if this member's relays had sent them.
    fn end_over_trunks(&self, row_note: Arc<Vec<u8>>) -> Result<BTreeMap<Rank, Vec<u8>>, E> {
        self.traffic.end(Hop::Out, Arc::default())?;
        let across = self.traffic.end(Hop::Across, row_note)?;
        let mut notes =
            Vec::from_iter(across.into_iter().map(|(gateway, note)| (gateway, ByteBuf::from(note))));
        for (gateway, more) in self.traffic.end(Hop::In, encode(&notes))? {
            notes.extend(decode::<Vec<(Rank, ByteBuf)>>(gateway, &more)?);
        }
        let (routes, own) = (&self.mesh.routes, self.mesh.options.rank);
        let notes = notes.into_iter().filter(|(gateway, _)| gateway.index() < routes.members());
        Ok(notes.map(|(gateway, note)| (routes.relay(gateway, own), note.into_vec())).collect())
    }
}

fn encode(note: &impl Serialize) -> Arc<Vec<u8>> {
    Arc::new(postcard::to_stdvec(note).expect("notes are plain data"))
}

fn decode<T: DeserializeOwned>(speaker: Rank, note: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(note).map_err(|error| Error::Mismatch(speaker, format!("sent a bad note: {error}")))
}

impl<E: From<Error>> SecondHop<'_, E> {
    /// As [`Round::send`], but only to a member whose relay this one is.
    pub fn send(&self, to: Rank, messages: u64, payload: Vec<u8>) -> Result<(), E> {
        self.0.send(to, messages, payload)
    }

    /// Ends the round with a note that speaks for this member's row, and so must be the same from all
    /// who are in it. Returns every row's.
    pub fn finish<T: Serialize + DeserializeOwned>(self, row_note: T) -> Result<(Vec<T>, Cost), E> {
        let (routes, own) = (&self.0.mesh.routes, self.0.mesh.options.rank);
        let relays = (0..routes.rows()).map(|row| routes.relay_in(row, own));
        Ok((self.0.end(Hop::Across, row_note, relays)?, self.0.traffic.cost()))
    }
}

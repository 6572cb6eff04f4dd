//! The calls to file systems that this process has under way.
//!
//! A call to a dead mount or disk never returns, and nothing can interrupt it. Another thread can only notice that the
//! oldest call stays the same. A request to a bucket has a time limit of its own.
//!
//! Once the folder has been mounted anew, the call can be *abandoned*. Its thread is lost, but may have left word of what to do then.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// The calls to stores that are folders.
pub static FOLDER_CALLS: Calls = Calls::new();

type Rescue = Arc<Mutex<Option<Box<dyn FnOnce(String) + Send>>>>;

thread_local! {
    static RESCUE: RefCell<Option<Rescue>> = const { RefCell::new(None) };
}

/// This holds the number of calls so far, and each that has not returned, by its number.
#[derive(Default)]
pub struct Calls(Mutex<(u64, BTreeMap<u64, UnderWay>)>);

struct UnderWay {
    place: Arc<str>,
    rescue: Option<Rescue>,
    /// Why it has been abandoned, if it has no rescue.
    loss: Option<String>,
}

/// A call is under way until this is dropped.
pub struct Call<'a> {
    calls: &'a Calls,
    number: u64,
}

impl Calls {
    pub const fn new() -> Calls {
        Calls(Mutex::new((0, BTreeMap::new())))
    }

    pub fn begin(&self, place: &Arc<str>) -> Call<'_> {
        let rescue = RESCUE.try_with(|it| it.borrow().clone()).ok().flatten();
        let (count, under_way) = &mut *self.0.lock();
        *count += 1;
        under_way.insert(*count, UnderWay { place: place.clone(), rescue, loss: None });
        Call { calls: self, number: *count }
    }

    /// Returns the place of each call that is under way, by its number.
    pub fn places(&self) -> BTreeMap<u64, Arc<str>> {
        self.0.lock().1.iter().map(|(&number, call)| (number, call.place.clone())).collect()
    }

    /// Forgets a call and runs its thread's rescue. One that has none stays, and shows in [`Calls::loss`].
    pub fn abandon(&self, number: u64, why: String) {
        let mut calls = self.0.lock();
        let Some(call) = calls.1.get_mut(&number) else { return };
        let Some(rescue) = call.rescue.take() else { return call.loss = Some(why) };
        calls.1.remove(&number);
        drop(calls);
        let rescue = rescue.lock().take();
        if let Some(rescue) = rescue {
            rescue(why);
        }
    }

    /// Returns the reason if a call has been abandoned without a rescue. Only a new process fixes that.
    pub fn loss(&self) -> Option<String> {
        self.0.lock().1.values().find_map(|call| call.loss.clone())
    }

    /// Returns the number and the place of the call that has been under way for longest.
    pub fn oldest(&self) -> Option<(u64, Arc<str>)> {
        self.0.lock().1.first_key_value().map(|(&number, call)| (number, call.place.clone()))
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.calls.0.lock().1.remove(&self.number);
    }
}

/// Begins a call to the store at this URL, if that is a folder.
pub fn begin_if_folder(url: &Arc<str>) -> Option<Call<'static>> {
    url.starts_with('/').then(|| FOLDER_CALLS.begin(url))
}

/// Has another thread run `rescue`, with the reason, if a later call of this thread is abandoned.
pub fn if_abandoned(rescue: impl FnOnce(String) + Send + 'static) {
    RESCUE.set(Some(Arc::new(Mutex::new(Some(Box::new(rescue))))));
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn an_abandoned_call_is_a_loss_unless_its_thread_has_left_a_rescue() {
        static CALLS: Calls = Calls::new();
        let (sender, reasons) = mpsc::channel();
        let begin = move || {
            if_abandoned(move |why| sender.send(why).unwrap());
            CALLS.begin(&"/rescued".into())
        };
        let (_rescued, lost) = (thread::spawn(begin).join().unwrap(), CALLS.begin(&"/lost".into()));
        CALLS.abandon(1, "first".into());
        assert_eq!((reasons.try_recv().unwrap(), CALLS.loss()), ("first".into(), None));
        CALLS.abandon(2, "second".into());
        assert_eq!((CALLS.oldest(), CALLS.loss()), (Some((2, "/lost".into())), Some("second".into())));
        drop(lost);
        assert_eq!(CALLS.loss(), None);
    }
}

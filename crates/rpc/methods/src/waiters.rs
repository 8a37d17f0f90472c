//! Calls that wait for an event, by its key. An event costs one lookup, however many calls wait for others.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

struct Event<V> {
    waiter_count: usize,
    value: Arc<SetOnce<V>>,
}

pub struct Waiters<K, V>(Mutex<HashMap<K, Event<V>>>);

impl<K, V> Default for Waiters<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Copy + Eq + Hash, V> Waiters<K, V> {
    /// Returns a waiter for the next event with `key`. Callers look for an earlier event afterwards, so that none is missed.
    pub fn register(&self, key: K) -> Waiter<'_, K, V> {
        let mut events = self.0.lock();
        let event = events.entry(key).or_insert_with(|| Event { waiter_count: 0, value: Arc::new(SetOnce::new()) });
        event.waiter_count += 1;
        Waiter { waiters: self, key, value: event.value.clone() }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Wakes the waiters for `key`. `create_value` runs only if there are any.
    pub fn wake(&self, key: K, create_value: impl FnOnce() -> V) {
        let event = self.0.lock().remove(&key);
        if let Some(event) = event {
            // An event is removed once, so its value is still unset.
            event.value.set(create_value()).ok();
        }
    }

    /// Wakes every waiter, because events may have been missed.
    pub fn wake_all(&self, create_value: impl Fn() -> V) {
        let events = std::mem::take(&mut *self.0.lock());
        events.into_values().for_each(|event| drop(event.value.set(create_value())));
    }
}

/// A registration, which ends on drop.
pub struct Waiter<'a, K: Copy + Eq + Hash, V> {
    waiters: &'a Waiters<K, V>,
    key: K,
    value: Arc<SetOnce<V>>,
}

impl<K: Copy + Eq + Hash, V> Waiter<'_, K, V> {
    pub async fn wait(&self) -> &V {
        self.value.wait().await
    }
}

impl<K: Copy + Eq + Hash, V> Drop for Waiter<'_, K, V> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.waiters.0.lock().entry(self.key)
            && Arc::ptr_eq(&entry.get().value, &self.value)
        {
            entry.get_mut().waiter_count -= 1;
            if entry.get().waiter_count == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn an_event_wakes_only_the_waiters_for_its_key() {
        let table = Waiters::default();
        let waiters: Vec<_> = (0..200_000u32).map(|index| table.register(index / 2)).collect();
        table.wake(7, || "first");
        table.wake(u32::MAX, || unreachable!("no call waits for this key"));
        let woken =
            waiters.iter().enumerate().filter_map(|(index, waiter)| Some((index, *waiter.wait().now_or_never()?)));
        assert_eq!(Vec::from_iter(woken), [(14, "first"), (15, "first")]);

        let later = table.register(7);
        drop(waiters);
        assert_eq!(table.0.lock().len(), 1);
        table.wake(7, || "second");
        assert_eq!(later.wait().now_or_never(), Some(&"second"));
        let last = table.register(8);
        table.wake_all(|| "all");
        assert_eq!(last.wait().now_or_never(), Some(&"all"));
        assert!(table.is_empty());
    }
}

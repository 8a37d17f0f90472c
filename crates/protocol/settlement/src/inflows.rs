//! What each chain has been released, less what it has released, for each asset.
//!
//! Every unfinalized block and proposal has its own version of the table, so versions share all that they have not
//! changed. It is a radix tree over the chain's and the asset's index, which needs no comparison and copies little.

use std::sync::Arc;

use interlane_primitives::limits::INDEX_TREE_DEPTH;
use interlane_primitives::{AssetIndex, ChainIndex};

const LEAF_BITS: u32 = 3;
const BRANCH_BITS: u32 = 4;
const KEY_BITS: u32 = INDEX_TREE_DEPTH as u32 + u16::BITS;
const _: () = assert!((KEY_BITS - LEAF_BITS).is_multiple_of(BRANCH_BITS));

/// A chain's index followed by an asset's.
pub(crate) type InflowKey = u32;

pub(crate) fn derive_inflow_key(chain: ChainIndex, asset: AssetIndex) -> InflowKey {
    u32::from(chain.0) << u16::BITS | u32::from(asset.0)
}

/// A subtree, or the whole table.
#[derive(Clone, Default)]
pub(crate) enum NetInflows {
    #[default]
    Zero,
    Branch(Arc<[NetInflows; 1 << BRANCH_BITS]>),
    Leaf(Arc<[i128; 1 << LEAF_BITS]>),
}

fn get_digit(key: InflowKey, shift: u32, bit_count: u32) -> usize {
    (key >> shift) as usize & ((1 << bit_count) - 1)
}

impl NetInflows {
    pub fn get(&self, key: InflowKey) -> i128 {
        let (mut node, mut shift) = (self, KEY_BITS);
        while let Self::Branch(children) = node {
            shift -= BRANCH_BITS;
            node = &children[get_digit(key, shift, BRANCH_BITS)];
        }
        node.get_leaf_value(get_digit(key, 0, LEAF_BITS))
    }

    pub fn add(&mut self, key: InflowKey, amount: i128) {
        let mut node = self;
        for shift in (LEAF_BITS..KEY_BITS).step_by(BRANCH_BITS as usize).rev() {
            if let Self::Zero = node {
                *node = Self::Branch(Arc::default());
            }
            let Self::Branch(children) = node else { unreachable!("leaves are at the last level") };
            node = &mut Arc::make_mut(children)[get_digit(key, shift, BRANCH_BITS)];
        }
        if let Self::Zero = node {
            *node = Self::Leaf(Arc::default());
        }
        let Self::Leaf(values) = node else { unreachable!("branches are above the last level") };
        let value = &mut Arc::make_mut(values)[get_digit(key, 0, LEAF_BITS)];
        *value = value.wrapping_add(amount);
    }

    /// Returns what must be added to `earlier` to get this table, by increasing key.
    pub fn list_changes(&self, earlier: &Self) -> Vec<(InflowKey, i128)> {
        let mut changes = Vec::new();
        self.collect_changes(earlier, 0, KEY_BITS, &mut changes);
        changes
    }

    fn collect_changes(&self, earlier: &Self, prefix: InflowKey, shift: u32, changes: &mut Vec<(InflowKey, i128)>) {
        match (self, earlier) {
            (Self::Zero, Self::Zero) => {}
            (Self::Branch(left), Self::Branch(right)) if Arc::ptr_eq(left, right) => {}
            _ if shift == LEAF_BITS => changes.extend((0..1 << LEAF_BITS).filter_map(|digit| {
                let change = self.get_leaf_value(digit).wrapping_sub(earlier.get_leaf_value(digit));
                (change != 0).then_some((prefix | digit as u32, change))
            })),
            _ => (0..1 << BRANCH_BITS).for_each(|digit| {
                let shift = shift - BRANCH_BITS;
                self.get_child(digit).collect_changes(
                    earlier.get_child(digit),
                    prefix | (digit as u32) << shift,
                    shift,
                    changes,
                );
            }),
        }
    }

    fn get_child(&self, digit: usize) -> &Self {
        if let Self::Branch(children) = self { &children[digit] } else { &Self::Zero }
    }

    fn get_leaf_value(&self, digit: usize) -> i128 {
        if let Self::Leaf(values) = self { values[digit] } else { 0 }
    }
}

//! The schedule: every operation of a run with its send time, as a pure function of the workload.

pub mod arrival;
mod operation;
pub mod sampler;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result};
use foldhash::HashMap;
use interlane_primitives::limits::MAX_PAYLOAD_BYTES;
use interlane_primitives::{AssetIndex, ChainIndex, hash_value};
pub use operation::*;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rayon::slice::ParallelSliceMut;
use sampler::{Domain, RouteSampler, Sampler};

use crate::clock::to_microseconds;
use crate::contract::{CONTRACTS_PER_ROLLUP, MAX_HOP_COUNT};
use crate::swaps::SwapSampler;
use crate::wallets::WalletLayout;
use crate::workload::{Distribution, Stream, Workload};

/// Longest delay of a duplicate after its original.
const MAX_DUPLICATE_DELAY_US: i64 = 5_000_000;

/// A generator whose output is the same on every platform.
pub type Generator = rand_xoshiro::Xoshiro256PlusPlus;

/// Derives the generator for one `purpose` of the stream or fault `name`.
pub fn derive_generator(seed: u64, purpose: &str, name: &str) -> Generator {
    Generator::from_seed(hash_value("bench-generator", &(seed, purpose, name)).0)
}

/// Returns the chain index of a workload's rollup index. Chain 0 is the base ledger.
pub fn get_rollup_chain(rollup_index: u16) -> ChainIndex {
    ChainIndex(rollup_index + 1)
}

/// The submissions of one client, each list in order of time.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Schedule {
    pub operations: Vec<Operation>,
    pub extras: Vec<ExtraSubmission>,
}

impl Schedule {
    /// Generates the operations whose source chain `is_selected`. They do not depend on the selection.
    pub fn generate(workload: &Workload, is_selected: impl Fn(ChainIndex) -> bool) -> Result<Self> {
        let mut operations = Vec::new();
        for (stream_index, stream) in (0..=u8::MAX).zip(&workload.streams) {
            generate_stream(workload, stream_index, |operation| {
                if is_selected(operation.source) {
                    operations.push(operation);
                }
            })
            .with_context(|| format!("stream {:?}", stream.name))?;
        }
        if !operations.is_sorted_by_key(|operation| operation.time_us) {
            operations.par_sort_by_key(|operation| operation.time_us);
        }

        let mut next_nonces = HashMap::<_, u32>::default();
        for operation in &mut operations {
            let next_nonce = next_nonces.entry((operation.source, operation.sender_index)).or_default();
            operation.nonce = *next_nonce;
            *next_nonce += 1;
        }
        let extras = generate_extras(workload, &operations);
        Ok(Self { operations, extras })
    }
}

fn generate_stream(workload: &Workload, stream_index: u8, mut emit: impl FnMut(Operation)) -> Result<()> {
    let stream = &workload.streams[usize::from(stream_index)];
    let mut times_s = Vec::new();
    let generator = &mut derive_generator(workload.seed, "stream", &stream.name);
    let sampler = StreamSampler::new(workload, stream, generator)?;
    if stream_index == 0 {
        let warmup = arrival::derive_warmup(&stream.arrival, workload.warmup_s);
        arrival::generate_arrivals(&warmup, workload.warmup_s, generator, |time_s| {
            times_s.push(time_s - workload.warmup_s)
        });
    }
    arrival::generate_arrivals(&stream.arrival, workload.duration_s, generator, |time_s| times_s.push(time_s));
    times_s.into_iter().try_for_each(|time_s| sampler.draw_operation(stream_index, time_s, generator).map(&mut emit))
}

fn generate_extras(workload: &Workload, operations: &[Operation]) -> Vec<ExtraSubmission> {
    let mut generators: Vec<_> =
        workload.streams.iter().map(|stream| derive_generator(workload.seed, "extras", &stream.name)).collect();
    let mut invalid_kinds = InvalidKind::ALL.into_iter().cycle();
    let mut extras = Vec::new();
    for (operation_index, operation) in operations.iter().enumerate() {
        let stream_index = usize::from(operation.stream_index);
        let (stream, generator) = (&workload.streams[stream_index], &mut generators[stream_index]);
        if generator.random_bool(stream.invalid_ratio) {
            extras.push(ExtraSubmission {
                time_us: operation.time_us,
                operation_index,
                invalid_kind: invalid_kinds.next(),
            });
        }
        if generator.random_bool(stream.duplicate_ratio) {
            let time_us = operation.time_us + generator.random_range(0..=MAX_DUPLICATE_DELAY_US);
            extras.push(ExtraSubmission { time_us, operation_index, invalid_kind: None });
        }
    }
    extras.sort_by_key(|extra| extra.time_us);
    extras
}

/// The samplers of one stream's fields.
struct StreamSampler<'a> {
    stream: &'a Stream,
    layout: WalletLayout,
    rollup_count: u16,
    kinds: WeightedIndex<f64>,
    routes: RouteSampler,
    sender: Sampler,
    /// Absent if every recipient is a new wallet.
    recipient: Option<Sampler>,
    contract: Sampler,
    amount: Sampler,
    payload_bytes: Sampler,
    call_writes: Sampler,
    hops: Sampler,
    deadline_ms: Sampler,
    swaps: Option<SwapSampler>,
}

impl<'a> StreamSampler<'a> {
    fn new(workload: &Workload, stream: &'a Stream, generator: &mut Generator) -> Result<Self> {
        let routes = RouteSampler::new(workload, &stream.source, &stream.destination, generator)?;
        let mut build = |name, distribution, domain| Sampler::new(name, distribution, domain, generator);
        let wallet_count = workload.get_wallets_per_rollup().into();
        let max_hop_count = if stream.mix.multi_hop > 0.0 {
            MAX_HOP_COUNT.min(u64::from(workload.rollups.count) - 1)
        } else {
            u64::MAX
        };
        Ok(Self {
            stream,
            layout: WalletLayout::new(workload),
            rollup_count: workload.rollups.count,
            kinds: WeightedIndex::new(stream.mix.list_shares())?,
            routes,
            sender: build("sender", &stream.sender, Domain::Population(wallet_count))?,
            recipient: match &stream.recipient {
                Distribution::NewWallet => None,
                distribution => Some(build("recipient", distribution, Domain::Population(wallet_count))?),
            },
            contract: build("contract", &stream.contract, Domain::Population(CONTRACTS_PER_ROLLUP.into()))?,
            amount: build("amount", &stream.amount, Domain::Quantity(0..=u64::MAX))?,
            payload_bytes: build(
                "payload_bytes",
                &stream.payload_bytes,
                Domain::Quantity(0..=MAX_PAYLOAD_BYTES as u64),
            )?,
            call_writes: build("call_writes", &stream.call_writes, Domain::Quantity(0..=u8::MAX.into()))?,
            hops: build("hops", &stream.hops, Domain::Quantity(1..=max_hop_count))?,
            deadline_ms: build("deadline_ms", &stream.deadline_ms, Domain::Quantity(0..=u32::MAX.into()))?,
            swaps: SwapSampler::new(workload, stream, generator)?,
        })
    }

    /// Draws every field but the nonce. Each cast is within its sampler's domain.
    fn draw_operation(&self, stream_index: u8, time_s: f64, generator: &mut Generator) -> Result<Operation> {
        use OperationKind::*;

        let kind = OperationKind::ALL[generator.sample(&self.kinds)];
        let (source, destination) = match kind {
            CrossPayment | CrossCall | MultiHop | CrossSwap => self.routes.draw_route(time_s, generator)?,
            Deposit => (ChainIndex::LEDGER, self.routes.draw_source(time_s, generator)),
            Withdrawal => (self.routes.draw_source(time_s, generator), ChainIndex::LEDGER),
            LocalTransfer | TokenTransfer | ContractCall | Swap => {
                [self.routes.draw_source(time_s, generator); 2].into()
            }
        };
        let mut intermediates = Vec::new();
        let hop_count = if kind == MultiHop { self.hops.draw_value(time_s, generator) as usize } else { 1 };
        while intermediates.len() + 1 < hop_count {
            let chain = get_rollup_chain(generator.random_range(0..self.rollup_count));
            if chain != source && chain != destination && !intermediates.contains(&chain) {
                intermediates.push(chain);
            }
        }

        let mut sender_index = self.sender.draw_value(time_s, generator) as u32;
        let get_swaps = || self.swaps.as_ref().expect("a stream with swaps has their sampler");
        let recipient = match (kind, &self.recipient) {
            (Swap, _) => {
                let (swap, holder_index) = get_swaps().draw_local_swap(time_s, generator)?;
                sender_index = holder_index;
                Recipient::Swap(swap)
            }
            (CrossSwap, _) => Recipient::Swap(get_swaps().draw_cross_swap(time_s, generator)),
            (ContractCall, _) => self.draw_call(self.stream.local_revert_ratio, time_s, generator),
            (CrossCall | MultiHop, _) => self.draw_call(self.stream.cross_revert_ratio, time_s, generator),
            (_, Some(recipient)) => Recipient::Wallet(recipient.draw_value(time_s, generator) as u32),
            (_, None) => Recipient::NewWallet(generator.random()),
        };
        let moves_token = kind == TokenTransfer
            || (!kind.is_local() && kind != CrossSwap && generator.random_bool(self.stream.token_ratio));
        Ok(Operation {
            time_us: to_microseconds(time_s),
            stream_index,
            kind,
            source,
            intermediates: intermediates.into(),
            destination,
            sender_index,
            nonce: 0,
            recipient,
            asset: if moves_token { self.layout.get_token(source, sender_index) } else { AssetIndex::NATIVE },
            amount: if kind == ContractCall { 0 } else { self.amount.draw_value(time_s, generator) },
            deadline_ms: if kind.is_local() { 0 } else { self.deadline_ms.draw_value(time_s, generator) as u32 },
        })
    }

    fn draw_call(&self, revert_ratio: f64, time_s: f64, generator: &mut Generator) -> Recipient {
        Recipient::Contract(Call {
            contract_index: self.contract.draw_value(time_s, generator) as u16,
            write_count: self.call_writes.draw_value(time_s, generator) as u8,
            should_revert: generator.random_bool(revert_ratio),
            payload_bytes: self.payload_bytes.draw_value(time_s, generator) as u32,
            seed: generator.random(),
        })
    }
}

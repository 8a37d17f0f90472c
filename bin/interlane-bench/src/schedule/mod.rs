//! The schedule: every operation of a run with its send time, as a pure function of the workload.

pub mod arrival;
mod operation;
pub mod sampler;
mod senders;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result};
use foldhash::HashMap;
use interlane_primitives::limits::MAX_PAYLOAD_BYTES;
use interlane_primitives::{AssetIndex, ChainIndex, hash_value};
use itertools::Itertools;
pub use operation::*;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use sampler::{Domain, RouteSampler, Sampler};
pub use senders::SenderSet;

use crate::clock::to_microseconds;
use crate::contract::{CONTRACTS_PER_ROLLUP, MAX_HOP_COUNT};
use crate::swaps::SwapSampler;
use crate::wallets::WalletLayout;
use crate::workload::{Distribution, Stream, Workload};

/// Longest delay of a duplicate after its original.
pub const MAX_DUPLICATE_DELAY_US: i64 = 5_000_000;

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

/// Returns the operations of all clients, in order of time.
pub fn iter_schedule(workload: &Workload) -> Result<impl Iterator<Item = Result<ScheduledOperation>> + '_> {
    let streams: Vec<_> = (0..=u8::MAX)
        .zip(&workload.streams)
        .map(|(index, stream)| iter_stream(workload, index, stream))
        .try_collect()?;
    let get_order = |operation: &Result<Operation>| {
        operation.as_ref().ok().map(|operation| (operation.time_us, operation.stream_index))
    };
    let operations = streams.into_iter().kmerge_by(move |left, right| get_order(left) < get_order(right));

    let mut next_nonces = HashMap::<_, u32>::default();
    let mut generators: Vec<_> =
        workload.streams.iter().map(|stream| derive_generator(workload.seed, "extras", &stream.name)).collect();
    let mut invalid_kinds = InvalidKind::ALL.into_iter().cycle();
    Ok(operations.map_ok(move |mut operation| {
        let next_nonce = next_nonces.entry((operation.source, operation.sender_index)).or_default();
        operation.nonce = std::mem::replace(next_nonce, *next_nonce + 1);
        let stream_index = usize::from(operation.stream_index);
        let (stream, generator) = (&workload.streams[stream_index], &mut generators[stream_index]);
        let invalid_kind = generator.random_bool(stream.invalid_ratio).then(|| invalid_kinds.next()).flatten();
        let duplicate_delay_us = generator
            .random_bool(stream.duplicate_ratio)
            .then(|| generator.random_range(0..=MAX_DUPLICATE_DELAY_US) as u32);
        ScheduledOperation { operation, invalid_kind, duplicate_delay_us }
    }))
}

fn iter_stream<'a>(
    workload: &Workload,
    stream_index: u8,
    stream: &'a Stream,
) -> Result<impl Iterator<Item = Result<Operation>> + use<'a>> {
    let (describe_stream, warmup_s) = (|| format!("stream {:?}", stream.name), workload.warmup_s);
    let mut generator = derive_generator(workload.seed, "stream", &stream.name);
    let sampler = StreamSampler::new(workload, stream, &mut generator).with_context(describe_stream)?;
    let warmup = (stream_index == 0).then(|| arrival::derive_warmup(&stream.arrival, warmup_s));
    let warmup_times_s = warmup.map(|warmup| arrival::iter_arrivals(&warmup, warmup_s, &mut generator));
    let times_s = arrival::iter_arrivals(&stream.arrival, workload.duration_s, &mut generator);
    let times_s = warmup_times_s.into_iter().flatten().map(move |time_s| time_s - warmup_s).chain(times_s);
    Ok(times_s
        .map(move |time_s| sampler.draw_operation(stream_index, time_s, &mut generator).with_context(describe_stream)))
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

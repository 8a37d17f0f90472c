//! Collects the proofs of a statement. Nodes keep no older trie, so all are asked ahead for a height that is still to come.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::try_join_all;
use interlane_primitives::{ChainId, Hash, Height, codec};
use interlane_rpc_types::{InterlaneApiClient, MAX_PROVED_ITEMS, RegistryProof, StateProofs, SuffixProof};
use jsonrpsee::http_client::HttpClient;

use super::verification::{OpenSuffixes, verify_chain, verify_records};
use super::{MAX_STATEMENT_BYTES, Statement, Subject};
use crate::client::LastFailure;
use crate::verifier::check_field;
use crate::{Client, ClientError};

/// The time that the requests of the first attempt have to reach all nodes. It doubles with each further one.
const FIRST_LEAD_MS: u64 = 200;
const ATTEMPT_COUNT: u32 = 6;

impl Client {
    /// Returns a valid statement at a height that is finalized during the call. It needs one node of every chain.
    pub async fn create_statement(&self, subject: &Subject) -> Result<Statement, ClientError> {
        let (last_failure, mut attempt) = (LastFailure::default(), 0);
        let collect = async {
            loop {
                match self.collect_statement(subject, FIRST_LEAD_MS << attempt).await {
                    Err(error @ (ClientError::NoEndpoints(_) | ClientError::StatementTooLarge)) => return Err(error),
                    Err(error) if attempt + 1 < ATTEMPT_COUNT => last_failure.record_error(error),
                    result => return result,
                }
                attempt += 1;
            }
        };
        let statement = self.limit_time("the proofs of all chains".into(), &last_failure, collect).await?;
        statement.verify(&self.verifier)?;
        Ok(statement)
    }

    async fn collect_statement(&self, subject: &Subject, lead_ms: u64) -> Result<Statement, ClientError> {
        let newest = self.fetch_registry_proof(None).await?;
        let height = newest.finality.headers[0].height + 1 + lead_ms / self.parameters().block_time_ms;
        let (keys, specs) = (subject.derive_keys(), &newest.registry.chains);
        let chains = try_join_all(specs.iter().map(|spec| self.fetch_state_proofs(spec.id, height, &keys))).await?;
        let registry = self.fetch_registry_proof(Some(height)).await?;
        verify_records(&registry.finality.headers[0], &chains)?;

        let producers = 0..if subject.wallet.is_some() { chains.len() } else { 0 };
        let byte_count = &AtomicUsize::default();
        let fetch_entries =
            |index: usize| self.fetch_open_entries(specs[index].id, OpenSuffixes::new(&chains, index), byte_count);
        let open_entries = try_join_all(producers.map(fetch_entries)).await?;
        let handovers = self.verifier.epochs().list_handovers(0, usize::MAX);
        Ok(Statement { subject: subject.clone(), handovers, registry, chains, open_entries })
    }

    /// Returns the registry at `height`, or else the newer one of two endpoints.
    async fn fetch_registry_proof(&self, height: Option<Height>) -> Result<RegistryProof, ClientError> {
        let request = |rpc: HttpClient| async move {
            let proof = match height {
                Some(height) => rpc.get_registry_proof_at(height).await?.0,
                None => rpc.get_registry_proof().await?.0,
            };
            self.verifier.verify_registry(proof.clone())?;
            let actual = proof.finality.headers[0].height;
            check_field("height", height.unwrap_or(actual), actual)?;
            Ok((actual, proof))
        };
        self.fetch_newest(self.network().base.chain_id, request).await
    }

    /// Only the records of all chains together can be verified, so it takes one that two endpoints agree on, if there is one.
    async fn fetch_state_proofs(
        &self,
        chain: ChainId,
        height: Height,
        keys: &[Hash],
    ) -> Result<StateProofs, ClientError> {
        type Reply = Result<StateProofs, ClientError>;
        let fetch_proofs = |rpc: HttpClient| async move {
            let Some(proofs) = rpc.get_state_proofs(height, keys.to_vec()).await? else { return Ok(None) };
            check_field("chain", chain, proofs.0.record.commitment.chain)?;
            verify_chain(&proofs.0, keys)?;
            Ok(Some(proofs.0))
        };
        let is_confirmed = |replies: &[Reply]| match replies.split_last() {
            Some((Ok(last), earlier)) => earlier.iter().flatten().any(|proofs| proofs.record == last.record),
            _ => false,
        };
        let endpoints = self.get_endpoints(chain)?;
        let request = |rpc| async move { Ok(fetch_proofs(rpc).await.transpose()) };
        let is_sufficient = |replies: &[Reply]| is_confirmed(replies) || replies.len() == endpoints.get_count();
        let replies = endpoints.poll_each(self.parameters().block_time(), drop, request, is_sufficient).await;
        let reply = replies.into_iter().max_by_key(Result::is_ok).expect("a chain has an endpoint");
        reply.map_err(|error| ClientError::Unavailable(format!("chain {chain}: {error}")))
    }

    /// Adds the size of the result to `byte_count`.
    async fn fetch_open_entries(
        &self,
        producer: ChainId,
        mut remaining: OpenSuffixes,
        byte_count: &AtomicUsize,
    ) -> Result<Vec<SuffixProof>, ClientError> {
        let mut all_proofs = Vec::new();
        while !remaining.0.is_empty() {
            let requested = &remaining;
            let request = |rpc: HttpClient| async move {
                let suffixes = requested.0.iter().take(MAX_PROVED_ITEMS).map(|&(suffix, _)| suffix).collect();
                let (proofs, mut remaining) = (rpc.get_suffix_proofs(suffixes).await?.0, requested.clone());
                check_field("presence of entries", true, !proofs.is_empty())?;
                for proof in &proofs {
                    remaining.verify_next(self.verifier.network_id(), proof)?;
                }
                Ok((proofs, remaining))
            };
            let proofs;
            (proofs, remaining) = self.get_endpoints(producer)?.fetch_responses(1, request).await?.swap_remove(0);
            let size = codec::get_encoded_length(&proofs);
            if byte_count.fetch_add(size, Ordering::Relaxed) + size > MAX_STATEMENT_BYTES {
                return Err(ClientError::StatementTooLarge);
            }
            all_proofs.extend(proofs);
        }
        Ok(all_proofs)
    }
}

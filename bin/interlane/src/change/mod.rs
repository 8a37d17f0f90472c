//! `interlane change`: a change file collects operations, then its approvers' signatures, and is then submitted.

pub mod activation;
mod fees;
pub mod history;
mod issuance;
pub mod membership;
mod operation;
mod storage_move;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use futures::future::join_all;
use interlane_client::text::escape_json;
use interlane_follower::{FinalizedState, VerificationError};
use interlane_launcher::{files, get_unix_time_ms, keys};
use interlane_network::NetworkError;
use interlane_primitives::{
    ApprovedChange, Block, Feature, Hash, Hashable, Height, NodeId, Registry, RegistryChange, RegistryOperation,
    get_fault_tolerance,
};
use interlane_rpc_types::{MemberKeys, NetworkFile};
use interlane_settlement::{Cosigners, preview_change, verify_approval};
use interlane_wire::base::{ChainFilter, GetBlocks, PostChange};

use crate::output::print_text;
use crate::registry::{Validators, retry_fetch};

/// The time allowed for a change to be finalized, on top of a few finality waits.
const SUBMIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough to collect the signatures of 27 members.
const DEFAULT_LIFETIME: Duration = Duration::from_secs(14 * 86_400);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The network's network.json
    #[arg(long, value_name = "FILE", env = "INTERLANE_NETWORK", default_value = "network.json", global = true)]
    #[arg(value_parser = crate::network_path::resolve_path)]
    network: PathBuf,
    /// The change file. Drafting an operation creates it or appends to it
    #[arg(long, value_name = "FILE", default_value = "change.json", global = true)]
    file: PathBuf,
    /// How long the drafted change can be submitted, from rules version 4 [default: 14 days from its first operation]
    #[arg(long, value_name = "DURATION", value_parser = interlane_client::parse::parse_duration, global = true)]
    expires_in: Option<Duration>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    Draft(Box<operation::Operation>),
    /// Print the change and add a signature. Needs no connection
    Sign {
        /// A governor's key. A validator's or an added key, where the change needs it or the network has no governors
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Post the signed change and wait until it is finalized
    Submit,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let network_file = NetworkFile::read(&args.network)?;
    ensure!(
        args.expires_in.is_none() || matches!(args.action, Action::Draft(_)),
        "--expires-in is part of what is signed, so pass it when you draft an operation"
    );
    match args.action {
        Action::Draft(operation) => draft_operation(&network_file, &args.file, *operation, args.expires_in).await,
        Action::Sign { key } => sign_change(&network_file, &args.file, &key),
        Action::Submit => submit_change(&network_file, files::read_json(&args.file)?).await,
    }
}

async fn draft_operation(
    network_file: &NetworkFile,
    path: &Path,
    operation: operation::Operation,
    lifetime: Option<Duration>,
) -> anyhow::Result<()> {
    let genesis = &network_file.genesis;
    let FinalizedState { header, registry, .. } = Validators::new(network_file)?.fetch_state().await?;
    let mut change = RegistryChange { sequence: registry.change_count, operations: Vec::new() };
    if path.exists() {
        let draft: ApprovedChange = files::read_json(path)?;
        ensure!(
            draft.signatures.is_empty(),
            "{} is already signed; name a new change file with --file",
            path.display()
        );
        // An operation holds whole lists of keys, so an outdated one could undo a revocation.
        ensure!(
            draft.change.sequence == change.sequence,
            "{} was drafted as change {}, but the next change is {}; delete it and draft its operations again",
            path.display(),
            draft.change.sequence,
            change.sequence
        );
        change.operations = draft.change.operations;
    }
    let mut drafted_registry = Registry::clone(&registry);
    if !change.operations.is_empty() {
        drafted_registry = preview_change(genesis, header.header(), &registry, &change)
            .with_context(|| format!("the operations in {} are not valid", path.display()))?;
    }
    let previous_expiry = change.operations.pop_if(|operation| matches!(operation, RegistryOperation::ExpireAt { .. }));
    operation.append_to(&mut change.operations, &genesis.parameters, &drafted_registry)?;
    let operation_count = change.operations.len();
    if lifetime.is_some() || registry.rules.get_current_version().has(Feature::ChangeExpiry) {
        let lifetime_ms = u64::try_from(lifetime.unwrap_or(DEFAULT_LIFETIME).as_millis()).unwrap_or(u64::MAX);
        // Block time stands still while the log is halted.
        let timestamp_ms = get_unix_time_ms().max(header.header().timestamp_ms).saturating_add(lifetime_ms);
        let expiry = RegistryOperation::ExpireAt { timestamp_ms };
        change.operations.push(previous_expiry.filter(|_| lifetime.is_none()).unwrap_or(expiry));
    }
    let changed =
        preview_change(genesis, header.header(), &registry, &change).context("the operation was not drafted")?;
    membership::describe_unnamed_nodes(&drafted_registry, &changed).for_each(|description| println!("{description}"));
    if let Some(description) = history::describe_drafted_policy(&drafted_registry.rules.history, &changed.rules.history)
    {
        println!("{description}");
    }
    println!("{} holds change {} with {operation_count} operations.", path.display(), change.sequence);
    Ok(files::write_json(path, &ApprovedChange { change, signatures: Vec::new() })?)
}

/// Returns the registry of the genesis, with the members that `file` names.
fn create_offline_registry(file: &NetworkFile) -> anyhow::Result<Registry> {
    let mut registry = file.genesis.registry.clone();
    if let Some(MemberKeys { validators, storage_groups, governors, governor_threshold }) = file.members.clone() {
        registry.chains.first_mut().context("the genesis has no ledger")?.verifiers = validators;
        registry = Registry { storage_groups, governors, governor_threshold, ..registry };
    }
    Ok(registry)
}

fn sign_change(network_file: &NetworkFile, path: &Path, key_path: &Path) -> anyhow::Result<()> {
    let (mut approved, key): (ApprovedChange, _) = (files::read_json(path)?, keys::read_key(key_path)?);
    let registry = create_offline_registry(network_file)?;
    let ((approvers, threshold), validators) = (registry.get_approvers(), registry.validators());
    let cosigners = Cosigners::new(&registry, &approved.change);
    // The file does not say which rollups are frozen.
    let sets_verifiers = |operation| matches!(operation, &RegistryOperation::SetVerifiers { .. });
    let is_cosigner = cosigners.contains(&registry, key.id())
        || (validators.contains(&key.id()) && approved.change.operations.iter().any(sets_verifiers));
    ensure!(
        is_cosigner || approvers.contains(&key.id()),
        "{} is not a {} of this network, and the change needs no signature of it; if the members have changed, run \
         `interlane registry --update`",
        key.id(),
        if registry.governors.is_empty() { "validator" } else { "governor" }
    );
    approved.signatures.retain(|signature| signature.signer != key.id());
    approved.signatures.push(key.sign_hash(network_file.genesis.compute_network_id(), approved.change.compute_hash()));
    files::write_json(path, &approved)?;
    print_text(&escape_json(&serde_json::to_string_pretty(&approved.change)?))?;

    for operation in &approved.change.operations {
        if let RegistryOperation::ExpireAt { timestamp_ms } = *operation {
            match timestamp_ms.checked_sub(get_unix_time_ms()).map(|time_ms| Duration::from_secs(time_ms / 1000)) {
                Some(remaining) => println!("The change expires in {}.", humantime::format_duration(remaining)),
                None => println!("By this machine's clock, the change has expired."),
            }
        }
    }
    let has_signed = |key: &&NodeId| approved.signatures.iter().any(|signature| signature.signer == **key);
    println!("Signed: {} of {threshold} required signatures.", approvers.iter().filter(has_signed).count());
    let validator_count = validators.iter().filter(has_signed).count();
    if cosigners.validator_count > 0 {
        println!("Validators: {validator_count} of the {} that the change needs.", cosigners.validator_count);
    } else if validator_count > 0 && !registry.governors.is_empty() {
        let expected = get_fault_tolerance(validators.len()) + 1;
        println!("Validators: {validator_count} of the {expected} that a frozen rollup needs.");
    }
    for key in cosigners.new_keys.iter().filter(|key| !has_signed(key)) {
        println!("The added key {key} must sign too.");
    }
    Ok(())
}

async fn submit_change(network_file: &NetworkFile, approved: ApprovedChange) -> anyhow::Result<()> {
    let (genesis, validators) = (&network_file.genesis, Validators::new(network_file)?);
    let state = validators.fetch_state().await?;
    let (registry, sequence) = (state.registry.clone(), approved.change.sequence);
    let expected = registry.change_count;
    ensure!(
        sequence == expected,
        "the change has sequence {sequence}, expected {expected}: it, or another change, was already applied"
    );
    verify_approval(&genesis.compute_network_id(), &registry, &approved)?;
    preview_change(genesis, state.header.header(), &registry, &approved.change)?;

    // The change can move the validators, which answer at their present addresses until their operators move them.
    validators.network.learn_addresses(u64::MAX, &validators.network.get_addresses());
    let request = PostChange(approved);
    let results =
        join_all(registry.validators().iter().map(|&peer| validators.network.call(peer, &request, CALL_TIMEOUT))).await;
    // A refusal names the cause, so prefer it to the error of a validator that is down.
    let result = results
        .into_iter()
        .min_by_key(|result| result.as_ref().err().map(|error| !matches!(error, NetworkError::Refused(_))));
    result.transpose().context("no validator accepted the change")?;

    let mut feed = validators.client.follow(state, ChainFilter::Only(Default::default()), false);
    let wait_for_block = async {
        loop {
            let finalized = feed.next().await?.finalized;
            if let Some(block) = finalized.into_iter().find(|block| block.registry.change_count > sequence) {
                return anyhow::Ok(block);
            }
        }
    };
    let timeout = SUBMIT_TIMEOUT + genesis.parameters.finality_wait() * 3;
    let block = tokio::time::timeout(timeout, wait_for_block).await;
    let block =
        block.with_context(|| format!("the change is not finalized after {timeout:?}, and may still be applied"))??;
    let height = block.header.height;
    let changes = fetch_changes(&validators, height, block.header.body_hash).await?;
    ensure!(
        changes.iter().any(|applied| applied.change == request.0.change),
        "another change with sequence {sequence} was applied instead"
    );
    println!("Change {sequence} is finalized at base height {height}.");
    issuance::wait_for_issuance(&validators.client, &request.0.change, height, timeout).await?;
    if let Some((effective_height, _)) = block.registry.scheduled.last() {
        println!("Scheduled verifiers, rollups and prices take effect by height {effective_height}.");
        let sets_verifiers = |(_, operation): &(_, _)| matches!(operation, RegistryOperation::SetVerifiers { .. });
        if block.registry.scheduled.iter().any(sets_verifiers) {
            println!(
                "New verifiers can be postponed while their rollup does not commit. Keep the old ones running until \
                 `interlane registry` no longer lists the new ones as scheduled."
            );
        }
    }
    for description in membership::describe_pending_members(&block.registry) {
        println!("{description} `interlane registry` lists it while it is pending.");
    }
    if block.registry.rules.pending.is_some() {
        println!("{} `interlane registry` shows its progress.", activation::describe_rules(&block.registry));
    }
    Ok(())
}

/// Returns the changes in the finalized block at `height`.
async fn fetch_changes(
    validators: &Validators,
    height: Height,
    body_hash: Hash,
) -> anyhow::Result<Vec<ApprovedChange>> {
    let verify_body = |blocks: Vec<Block>| {
        let block = blocks.into_iter().find(|block| block.body.compute_hash() == body_hash);
        block.map(|block| block.body.changes).ok_or(VerificationError::BrokenLink { height })
    };
    let request = GetBlocks { start_height: height, count: 1 };
    let changes = retry_fetch(async || validators.client.fetch(&request, verify_body).await).await;
    changes.with_context(|| format!("cannot fetch base block {height}, which applied a change"))
}

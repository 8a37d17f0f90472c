//! Drafts that depend on other changes, against the validators alone.

use interlane_launcher::{files, get_unix_time_ms};
use interlane_primitives::{Address, ApprovedChange, FeeParameters, Registry, RegistryOperation};

use crate::program::{Workspace, wait_until};
use crate::rules::{list_validator_configs, prepare_network};

/// Returns the genesis registry, and the validators' processes.
pub fn start_validators(workspace: &Workspace) -> (Registry, impl Sized) {
    let network = prepare_network(workspace, |genesis| genesis.parameters.verifier_change_delay = 1_000_000);
    let commands = list_validator_configs(&network)
        .into_iter()
        .map(|config| format!("node --config devnet/config/{}.toml", config.name));
    let processes = Vec::from_iter(commands.map(|command| workspace.start_daemon(&command)));
    (network.network_file.genesis.registry.clone(), (processes, network))
}

/// Signs and submits `file`, and returns the registry after it.
pub async fn submit_draft(workspace: &Workspace, file: &str, change_count: u64) -> Registry {
    workspace.run_command(&format!("change --file {file} sign --key devnet/keys/governor.key")).await;
    workspace.run_command(&format!("change --file {file} submit")).await;
    wait_until(async || {
        let registry: Registry =
            serde_json::from_str(&workspace.run_command("registry --network network.json").await).unwrap();
        if registry.change_count == change_count { Ok(registry) } else { Err(registry.change_count) }
    })
    .await
}

#[tokio::test]
async fn an_outdated_draft_is_refused() {
    let workspace = Workspace::new().await;
    let (registry, _validators) = start_validators(&workspace);
    let rollup = &registry.chains[1];
    workspace
        .run_command(&format!("change replace-verifier --old {} --new {}", rollup.verifiers[1], rollup.operators[0]))
        .await;
    workspace.run_command(&format!("change --file urgent.json revoke-verifier {}", rollup.verifiers[0])).await;
    submit_draft(&workspace, "urgent.json", 1).await;
    workspace.wait_for_failure("change set-fees --min-base-fee 500", "the next change is 1").await;
}

#[tokio::test]
async fn a_revocation_covers_a_rollup_of_its_own_draft() {
    let workspace = Workspace::new().await;
    let (registry, _validators) = start_validators(&workspace);
    let verifiers = &registry.chains[1].verifiers;
    let (keys, account) =
        (Vec::from_iter(verifiers.iter().map(ToString::to_string)).join(" "), Address::repeat_byte(0xaa));
    workspace
        .run_command(&format!("change add-rollup --name added --chain-id 9 --fee-account {account} --verifiers {keys}"))
        .await;
    workspace.run_command(&format!("change revoke-verifier {}", verifiers[0])).await;
    let registry = submit_draft(&workspace, "change.json", 1).await;
    assert_eq!(registry.iter_future_chains().nth(2).unwrap().verifiers, verifiers[1..]);
}

#[tokio::test]
async fn a_higher_gas_target_does_not_wait_for_a_pending_raise() {
    let workspace = Workspace::new().await;
    let (_, _validators) = start_validators(&workspace);
    workspace.run_command("change set-fees --min-base-fee 500").await;
    workspace.run_command("change set-fees --target-gas-per-second 1e11").await;
    let registry = submit_draft(&workspace, "change.json", 1).await;
    let current = registry.rules.get_fee_parameters(registry.chains[1].id);
    assert!(current.target_gas_per_second == 100_000_000_000 && current.min_base_fee < 500, "{current:?}");
    let parameters = FeeParameters { min_base_fee: 500, ..current };
    assert_eq!(registry.scheduled[0].1, RegistryOperation::SetFees { chain: None, parameters });
}

#[tokio::test]
async fn a_move_of_all_validators_is_reported_as_finalized() {
    let workspace = Workspace::new().await;
    let (registry, _validators) = start_validators(&workspace);
    let format_move = |id| format!("{id}@{}", registry.addresses[id].replace("127.0.0.1", "127.0.0.2"));
    let moves = Vec::from_iter(registry.validators().iter().map(format_move)).join(" ");
    workspace.run_command(&format!("change move-node {moves}")).await;
    workspace.run_command("change sign --key devnet/keys/governor.key").await;
    assert!(workspace.run_command("change submit").await.contains("is finalized"));
}

#[tokio::test]
async fn a_draft_has_one_expiry_and_is_refused_after_it() {
    let workspace = Workspace::new().await;
    let (registry, _validators) = start_validators(&workspace);
    let read_operations =
        || files::read_json::<ApprovedChange>(&workspace.get_path("change.json")).unwrap().change.operations;
    workspace.run_command("change set-fees --min-base-fee 500").await;
    let expiry = read_operations().pop().unwrap();
    let minimum_ms = get_unix_time_ms() + 13 * 86_400_000;
    assert!(matches!(expiry, RegistryOperation::ExpireAt { timestamp_ms } if timestamp_ms > minimum_ms), "{expiry:?}");
    workspace.run_command(&format!("change set-member --member North {}", registry.validators()[0])).await;
    assert_eq!(read_operations()[2..], [expiry]);

    workspace.run_command("change freeze --rollup rollup-0 --expires-in 1ms").await;
    // A draft is checked against the finalized block, whose time can trail the clock.
    workspace.wait_for_failure("change set-fees --min-base-fee 600", "the registry change expired").await;
    workspace.run_command("change sign --key devnet/keys/governor.key").await;
    workspace.assert_failure("change submit", "the registry change expired").await;
    workspace.run_command("change --file next.json set-fees --min-base-fee 500").await;
    assert!(submit_draft(&workspace, "next.json", 1).await.rules.freezes.is_empty());
}

//! The commands that change validators, storage groups and governors, against the validators alone.

use interlane_launcher::keys;
use interlane_primitives::{ConsensusParameters, NodeGroup, NodeId, Registry};

use crate::drafts::{start_validators, submit_draft};
use crate::program::{Workspace, wait_until};

fn generate_key(workspace: &Workspace, file: &str) -> NodeId {
    keys::read_or_generate_key(&workspace.get_path(file)).unwrap().id()
}

#[tokio::test]
async fn new_governors_sign_after_the_network_file_is_updated() {
    let workspace = Workspace::new().await;
    let (_, _validators) = start_validators(&workspace);
    let governor = generate_key(&workspace, "next.key");
    workspace.run_command(&format!("change set-governors --governors {governor}")).await;
    let output = workspace.run_command("change sign --key devnet/keys/governor.key").await;
    assert!(output.contains(&format!("The added key {governor} must sign too")), "{output}");
    workspace.assert_failure("change submit", "has not signed the change").await;
    workspace.run_command("change sign --key next.key").await;
    assert_eq!(submit_draft(&workspace, "change.json", 1).await.governors, [governor]);

    workspace.run_command("change --file fees.json set-fees --min-base-fee 500").await;
    workspace.assert_failure("change --file fees.json sign --key next.key", "registry --update").await;
    workspace.run_command("registry --network network.json --update").await;
    workspace.assert_failure("change --file fees.json sign --key devnet/keys/governor.key", "is not a governor").await;
    workspace.run_command("change --file fees.json sign --key next.key").await;
    workspace.run_command("change --file fees.json submit").await;
}

#[tokio::test]
async fn a_change_that_names_a_dead_validator_stays_pending_until_it_is_cancelled() {
    let workspace = Workspace::new().await;
    let (genesis, _validators) = start_validators(&workspace);
    let (validators, added) = (genesis.validators(), generate_key(&workspace, "added.key"));
    workspace.assert_failure("change cancel-members", "no change of members is pending").await;
    workspace.assert_failure(&format!("change remove-validator {added}"), "is not a validator").await;
    workspace.assert_failure(&format!("change add-validator {added}"), "has no address").await;
    workspace.assert_failure(&format!("change add-storage-node {added} --group 1"), "has no storage group 1").await;

    let output = workspace.run_command(&format!("change add-validator {added}@127.0.0.1:1 --immediate")).await;
    assert!(output.contains(&format!("Node {added} has no member")), "{output}");
    workspace.run_command(&format!("change set-member --member North {added}")).await;
    workspace.run_command(&format!("change remove-validator {}", validators[0])).await;
    let second = generate_key(&workspace, "second.key");
    let replacement = format!("change replace-storage-node --old {} --new {second}@127.0.0.1:2", validators[1]);
    workspace.assert_failure(&replacement, "remove fewer nodes").await;
    for key in ["devnet/keys/governor.key", "added.key"] {
        workspace.run_command(&format!("change sign --key {key}")).await;
    }
    for index in 0..3 {
        workspace.assert_failure("change submit", &format!("expected 3, actual {index}")).await;
        let output = workspace.run_command(&format!("change sign --key devnet/keys/base-{index}/node.key")).await;
        assert!(output.contains(&format!("Validators: {} of the 3", index + 1)), "{output}");
    }
    let registry = submit_draft(&workspace, "change.json", 1).await;
    assert_eq!(registry.rules.membership.key_holders[&added], "North");
    for group in [NodeGroup::Validators, NodeGroup::Storage(0)] {
        assert_eq!(registry.get_members(group), validators);
        assert_eq!(registry.get_future_members(group), [&validators[1..], &[added]].concat());
    }

    let removal = format!("remove-validator {} --immediate", validators[0]);
    workspace
        .assert_failure(&format!("change --file leak.json {removal}"), "draft `change cancel-members` first")
        .await;
    workspace.run_command("change --file leak.json cancel-members").await;
    workspace.run_command(&format!("change --file leak.json {removal}")).await;

    workspace.run_command("change --file cancel.json cancel-members").await;
    let registry = submit_draft(&workspace, "cancel.json", 2).await;
    assert!(registry.rules.membership.pending.is_empty() && registry.validators() == validators);
}

#[tokio::test]
async fn a_running_network_adopts_consensus_parameters() {
    let workspace = Workspace::new().await;
    let (genesis, _validators) = start_validators(&workspace);
    workspace.assert_failure("change set-consensus --round-trip-ms 140 --term-length 0", "term_length is 0").await;
    workspace.run_command("change set-consensus --round-trip-ms 140 --term-length 6 --immediate").await;
    for index in 0..3 {
        workspace.run_command(&format!("change sign --key devnet/keys/base-{index}/node.key")).await;
    }
    submit_draft(&workspace, "change.json", 1).await;
    let epoch = wait_until(async || {
        let registry: Registry =
            serde_json::from_str(&workspace.run_command("registry --network network.json").await).unwrap();
        Some(registry.get_validator_epoch()).filter(|epoch| epoch.number == 1).ok_or(registry.rules.membership.pending)
    })
    .await;
    assert_eq!(epoch.parameters, ConsensusParameters { term_length: 6, round_trip_ms: 140 });
    assert_eq!(epoch.validators, genesis.validators());
    // The file lacks the handover.
    workspace.run_command("change --file fees.json set-fees --min-base-fee 500").await;
    submit_draft(&workspace, "fees.json", 2).await;
}

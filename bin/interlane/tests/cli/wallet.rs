//! The demo and the wallet commands.

use std::os::unix::fs::PermissionsExt;

use interlane_rpc_types::{MessageStatus, Role, Status};
use serde_json::{Value, json};

use crate::support::*;

const RECIPIENT: &str = "0x00000000000000000000000000000000000b0b00";

#[tokio::test]
async fn demo_shows_every_scenario() {
    let _guard = NETWORK_PERMITS.acquire().await.unwrap();
    let output = expect_success(tokio::process::Command::new(PROGRAM).arg("demo").output().await.unwrap());
    assert!(output.contains("5 sent, 4 executed, 0 returned, 1 refunded, 0 open"), "{output}");
}

#[tokio::test]
async fn commands_report_outcomes_and_name_the_cause_of_errors() {
    let network = TestDevnet::start().await;
    let paid: MessageStatus = network
        .run_json(&format!("send --from Rollup0 --to 42002 --amount 1,000.25 --asset usdc --recipient {RECIPIENT}"))
        .await;
    assert_eq!(paid.status, Status::Executed);
    let output = network
        .run_command(&format!(
            "send --from rollup-0 --to rollup-1 --amount 2 --payload 01 --allow-failure --recipient {RECIPIENT}"
        ))
        .await;
    expect_failure(&output, "the message was returned");
    assert!(String::from_utf8_lossy(&output.stdout).contains("RecipientHasNoCode"));

    for option in ["", "--no-verify"] {
        let balances: Value = network.run_json(&format!("balance {RECIPIENT} --chain rollup-1 {option}")).await;
        assert_eq!([0, 1].map(|index| balances["balances"][index]["amount"].clone()), ["0", "1000250000"]);
        for query in [paid.id, paid.queued.as_ref().unwrap().transaction_hash] {
            assert_eq!(
                network.run_json::<[MessageStatus; 1]>(&format!("status {query} --wait {option}")).await[0],
                paid
            );
        }
        let messages: [MessageStatus; 2] = network.run_json(&format!("status {RECIPIENT} --wait {option}")).await;
        assert_eq!(messages.map(|message| message.status), [Status::Returned, Status::Executed]);
    }
    let channel =
        json!({ "source": 42001, "destination": 42002, "sent": 2, "backlog": 0, "returns": 1, "returnBacklog": 0 });
    assert_eq!(network.run_json::<Value>("channels").await, json!([channel]));
    let supply = &network.run_json::<Value>("supply").await[1];
    assert_eq!((&supply["escrow"], &supply["rollups"]), (&json!("0"), &supply["deposits"]));

    for (amount, expected) in [("2.5usdc", (1, 2_500_000)), ("3Gwei", (0, 3_000_000_000))] {
        let deposit: MessageStatus = network.run_json(&format!("deposit --to eip155:42001 --amount {amount}")).await;
        assert_eq!(deposit.content.map(|content| (content.asset.0, content.amount)), Some(expected));
    }
    for (name, text, mode) in [
        ("empty.key", "11".repeat(32) + "\r\n", 0o600),
        ("public.key", "11".repeat(32), 0o644),
        ("short.key", "11".repeat(31), 0o600),
    ] {
        std::fs::write(network.directory.path().join(name), text).unwrap();
        std::fs::set_permissions(network.directory.path().join(name), PermissionsExt::from_mode(mode)).unwrap();
    }
    for (arguments, expected) in [
        ("--to mars --amount 1", "unknown chain \"mars\": expected one of base, rollup-0"),
        ("--to ledger --amount 1", "both base"),
        ("--to rollup-0 --amount 1 --asset gold", "unknown asset"),
        ("--to rollup-0 --amount 1gold", "unknown asset"),
        ("--to rollup-0 --amount 1gwei --asset USDC", "is not in --asset USDC"),
        ("--to rollup-0 --amount -1", "not negative"),
        ("--to rollup-0 --amount 1e12", "insufficient funds"),
        ("--to rollup-0 --amount 1e12 --asset USDC", "ERC20InsufficientBalance"),
        ("--to rollup-0 --amount 1 --deadline 2001-01-01T00:00:00Z", "DeadlinePassed"),
        (&format!("--to rollup-0 --amount 1 --recipient {}", "00".repeat(20)), "nobody can spend"),
        ("--to rollup-0 --amount 1 --account 999", "no account 999"),
        ("--to rollup-0 --amount 0 --key-file empty.key", "insufficient funds"),
        ("--to rollup-0 --amount 1 --key-file public.key", "chmod 600"),
        ("--to rollup-0 --amount 1 --key-file short.key", "64 hexadecimal digits"),
    ] {
        expect_failure(&network.run_command(&format!("deposit {arguments}")).await, expected);
    }
    expect_failure(&network.run_command(&format!("status {}", "ab".repeat(32))).await, "no chain knows");

    for amount in ["max --asset usdc", "MAX"] {
        expect_success(network.run_command(&format!("withdraw --from rollup-0 --account 5 --amount {amount}")).await);
    }
    let balances = &network.run_json::<Value>("balance 5 --chain rollup-0").await["balances"];
    let [native, token] = [0, 1].map(|index| balances[index]["amount"].as_str().unwrap().parse::<u128>().unwrap());
    // The unused headroom of the message's fee stays behind.
    assert!(native < 21_000 + 10_000 && token == 0, "{balances}");
}

#[tokio::test]
async fn f16_funds_move_with_every_sequencer_operator_and_relayer_dead() {
    let mut network = TestDevnet::start().await;
    for role in [Role::Relayer, Role::Sequencer, Role::Operator] {
        network.kill_role(role).await;
    }
    let send = "send --from rollup-0 --to rollup-1 --amount 3 --force";
    let expiring: MessageStatus = network.run_json(&format!("{send} --deadline 6s --no-wait")).await;
    assert_eq!(expiring.status, Status::Sent);
    tokio::time::sleep(std::time::Duration::from_secs(7)).await;
    assert_eq!(network.run_json::<Value>("channels").await[0]["backlog"], 1);
    assert_eq!(network.run_json::<Value>("supply").await[0]["escrow"], "3000000000000021000");

    assert_eq!(network.run_json::<MessageStatus>(&format!("{send} --relay")).await.status, Status::Executed);
    let [refunded]: [MessageStatus; 1] = network.run_json(&format!("status {} --relay", expiring.id)).await;
    assert_eq!(refunded.status, Status::Refunded);
    let withdrawal: MessageStatus = network.run_json("withdraw --from rollup-1 --amount 3 --force --relay").await;
    assert_eq!(withdrawal.status, Status::Executed);
    expect_success(network.run_command("audit --require-resolved").await);
}

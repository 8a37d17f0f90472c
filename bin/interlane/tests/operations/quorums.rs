//! Groups of seven, with as many dead nodes as they tolerate.

use interlane_client::{Client, SendRequest, Status};
use interlane_launcher::local::{Devnet, LocalSpec};
use interlane_launcher::monitoring::fetch_metrics;
use interlane_launcher::{LogTarget, NodeProcess};
use interlane_primitives::Address;

use crate::load::{Load, get_wallet};
use crate::program::{Workspace, wait_until};

pub fn find_process<'a>(devnet: &'a mut Devnet, name: &str) -> &'a mut NodeProcess {
    devnet.processes.iter_mut().find(|process| process.node.name == name).expect(name)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_of_seven_verifiers_and_storage_nodes_carry_payments_and_four_verifiers_do_not() {
    let workspace = Workspace::new().await;
    let spec = LocalSpec {
        base_port: workspace.ports.base_port(),
        rollup_loads: vec![1.0; 2],
        storage_count: Some(7),
        verifiers_per_rollup: 7,
        verifier_threshold: Some(5),
        ..LocalSpec::default()
    };
    let mut devnet = Devnet::start(&workspace.program, &workspace.get_path("devnet"), &spec, None).await.unwrap();
    let network = devnet.network_file.clone();
    let load = Load::start(&network);
    load.wait_for_progress().await;
    for name in ["verifier-0", "verifier-3", "storage-1", "storage-6"] {
        find_process(&mut devnet, name).kill().await;
    }
    load.wait_for_progress().await;
    load.finish().await;

    find_process(&mut devnet, "verifier-5").kill().await;
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let client = Client::new(network).unwrap();
    let request =
        SendRequest { source, destination, recipient: Address::repeat_byte(0xaa), amount: 1, ..Default::default() };
    let payment = tokio::spawn(async move {
        let id = client.send_message(&get_wallet(0), &request).await.unwrap();
        client.wait_for_outcome(source, id).await.unwrap().status
    });
    let metrics_url = find_process(&mut devnet, "base-0").node.metrics_url.clone();
    let series = format!("interlane_base_uncommitted_input_age_seconds{{chain=\"{source}\"}} ");
    wait_until(async || {
        let metrics = fetch_metrics(&metrics_url).await?;
        let age_seconds = metrics.lines().find_map(|line| line.strip_prefix(&series)?.parse::<f64>().ok());
        age_seconds.filter(|&age_seconds| age_seconds >= 2.0).ok_or(format!("the input's age is {age_seconds:?}"))
    })
    .await;
    assert!(!payment.is_finished());

    let process = find_process(&mut devnet, "verifier-0");
    *process = NodeProcess::start(&workspace.program, &process.node, LogTarget::File).unwrap();
    assert_eq!(payment.await.unwrap(), Status::Executed);
    workspace.run_command("audit --network devnet/network.json").await;
    devnet.stop().await;
}

//! The procedures of `docs/operating`, on the example topology, while payments flow on every channel.

use std::{collections::BTreeMap, os::unix::fs::PermissionsExt, path::Path};

use interlane_client::{Client, NetworkFile, SendRequest};
use interlane_launcher::{
    PublicKeys, files,
    local::create_devnet_allocation,
    monitoring::fetch_readiness,
    topology::{Host, PORTS_PER_NODE, Port, Topology},
};
use interlane_primitives::{Address, Genesis, NodeId, Registry};

use crate::{
    load::{Load, execute_payment, get_wallet},
    program::{Daemon, Workspace, wait_until},
};

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
const GENESIS_HOSTS: [&str; 4] = ["alpha", "beta", "gamma", "delta"];

struct Deployment {
    daemons: BTreeMap<String, Daemon>,
    topology: Topology,
    public_keys: PublicKeys,
    workspace: Workspace,
}

impl Deployment {
    async fn start(has_storage_nodes: bool, alter_genesis: fn(&mut Genesis)) -> Self {
        let mut topology = Topology::read(&Path::new(DEPLOY_DIRECTORY).join("topology.toml")).unwrap();
        for host in &mut topology.hosts {
            host.nodes.retain(|name, _| has_storage_nodes || !name.starts_with("storage"));
        }
        Self::start_topology(Workspace::new().await, topology, alter_genesis).await
    }

    async fn start_topology(workspace: Workspace, mut topology: Topology, alter_genesis: fn(&mut Genesis)) -> Self {
        (topology.test_network, topology.verifier_change_delay) = (true, Some(40));
        std::fs::create_dir(workspace.get_path("archive")).unwrap();
        for location in topology.history.archives.iter_mut().flat_map(BTreeMap::values_mut) {
            *location = workspace.get_path("archive").to_str().unwrap().parse().unwrap();
        }
        let mut ports = (workspace.ports.base_port()..).step_by(PORTS_PER_NODE.into());
        for host in &mut topology.hosts {
            (host.address, host.listen_address) = ("localhost".into(), Some("127.0.0.1".into()));
            host.nodes.values_mut().for_each(|port| *port = ports.next().unwrap());
        }
        std::fs::write(workspace.get_path("accounts.allocation"), create_devnet_allocation(2).encode()).unwrap();
        for chain in topology.rollups.iter_mut().chain([&mut topology.ledger]) {
            chain.allocation = Some("accounts.allocation".into());
        }
        for index in 0..2 {
            let output = workspace.run_command(&format!("keygen --key governor-{index}.key")).await;
            topology.governors.push(NodeId(output.trim().parse().unwrap()));
        }
        let mut deployment = Self { daemons: BTreeMap::new(), topology, public_keys: PublicKeys::new(), workspace };
        let names = Vec::from_iter(deployment.topology.hosts.iter().map(|host| host.name.clone()));
        let hosts = Vec::from_iter(names.iter().map(String::as_str));
        for host in &hosts {
            deployment.generate_keys(host).await;
        }
        let (last_host, other_hosts) = hosts.split_last().unwrap();
        let command = format!(
            "genesis --topology topology.toml --output-dir . --public-keys {}.json",
            other_hosts.join(".json ")
        );
        deployment.workspace.assert_failure(&command, &format!("of host {last_host} has no public key")).await;
        deployment.workspace.run_command(&format!("{command} {last_host}.json")).await;
        let mut network = deployment.read_network();
        alter_genesis(&mut network.genesis);
        network.write(&deployment.workspace.get_path("network.json")).unwrap();
        deployment.restart_hosts(&hosts).await;
        deployment
    }

    async fn generate_keys(&mut self, host: &str) {
        files::write_toml(&self.workspace.get_path("topology.toml"), &self.topology).unwrap();
        let output = self
            .workspace
            .run_command(&format!("keygen --topology topology.toml --host {host} --data-dir {host}"))
            .await;
        self.public_keys.extend(serde_json::from_str::<PublicKeys>(&output).unwrap());
        std::fs::write(self.workspace.get_path(&format!("{host}.json")), output).unwrap();
    }

    fn start_hosts(&mut self, hosts: &[&str]) {
        files::write_toml(&self.workspace.get_path("topology.toml"), &self.topology).unwrap();
        for &host in hosts {
            self.daemons.remove(host);
            let command =
                format!("host --topology topology.toml --host {host} --data-dir {host} --network network.json");
            self.daemons.insert(host.to_owned(), self.workspace.start_daemon(&command));
        }
    }

    async fn restart_hosts(&mut self, hosts: &[&str]) {
        self.start_hosts(hosts);
        for node in hosts.iter().flat_map(|host| self.topology.list_host_nodes(host).unwrap()) {
            let url = format!("http://{}", node.format_public_address(Port::Metrics));
            wait_until(async || {
                fetch_readiness(&url, self.public_keys[node.name]).await.map_err(|reason| (node.name, reason))
            })
            .await;
        }
    }

    /// Waits until the node `name` is unready for a reason that contains `expected`.
    async fn wait_for_unreadiness(&self, name: &str, expected: &str) {
        let node = self.topology.list_nodes().unwrap().into_iter().find(|node| node.name == name).unwrap();
        let url = format!("http://{}", node.format_public_address(Port::Metrics));
        wait_until(async || match fetch_readiness(&url, self.public_keys[name]).await {
            Err(reason) if reason.to_string().contains(expected) => Ok(()),
            result => Err(result),
        })
        .await;
    }

    fn add_host(&mut self, name: &str, node_names: &[&str]) {
        let last_port = *self.topology.hosts.iter().flat_map(|host| host.nodes.values()).max().unwrap();
        let ports = (last_port..).step_by(PORTS_PER_NODE.into()).skip(1);
        let nodes = node_names.iter().map(|name| name.to_string()).zip(ports).collect();
        self.topology.hosts.push(Host { name: name.into(), nodes, ..self.topology.hosts[0].clone() });
    }

    fn read_network(&self) -> NetworkFile {
        NetworkFile::read(&self.workspace.get_path("network.json")).unwrap()
    }

    async fn apply_change(&self, operations: &[String]) {
        for operation in operations {
            self.workspace.run_command(&format!("change {operation}")).await;
        }
        self.workspace.run_command("change sign --key governor-0.key").await;
        self.workspace.assert_failure("change submit", "expected 2, actual 1").await;
        self.workspace.run_command("change sign --key governor-1.key").await;
        self.workspace.run_command("change submit").await;
        std::fs::remove_file(self.workspace.get_path("change.json")).unwrap();
    }

    async fn wait_for_registry(&self, condition: impl Fn(&Registry) -> bool) {
        wait_until(async || {
            let registry =
                serde_json::from_str(&self.workspace.run_command("registry --network network.json").await).unwrap();
            if condition(&registry) { Ok(()) } else { Err(registry) }
        })
        .await;
    }
}

async fn add_rollup_and_asset(deployment: &Deployment) {
    let (keys, wallet, recipient) = (&deployment.public_keys, get_wallet(0), Address::repeat_byte(0xaa));
    let verifiers = ["verifier-0", "verifier-1", "verifier-2"].map(|name| keys[name].to_string()).join(" ");
    let nodes = format!("--fee-account {recipient} --operators {} --verifiers {verifiers}", keys["operator-1"]);
    for (operation, expected) in [
        (format!("add-rollup --name games --chain-id 52004 {nodes}"), "games appears twice"),
        (format!("add-asset --symbol usd --name Other --decimals 2 --supply 1 --issuer {recipient}"), "same symbol"),
    ] {
        deployment.workspace.assert_failure(&format!("change {operation}"), expected).await;
        assert!(!deployment.workspace.get_path("change.json").exists());
    }

    let add_asset =
        format!("add-asset --symbol GOLD --name Gold --decimals 2 --supply 100 --issuer {}", wallet.address());
    deployment.apply_change(&[format!("add-rollup --name bonds --chain-id 52004 {nodes}"), add_asset]).await;
    deployment.wait_for_registry(|registry| registry.chains.len() == 5).await;
    deployment.workspace.run_command("registry --network network.json --update").await;
    // A service user must be able to read the file that root has updated.
    let get_mode = |name| deployment.workspace.get_path(name).metadata().unwrap().permissions().mode();
    assert_eq!(get_mode("network.json"), get_mode("topology.toml"));
    let network = deployment.read_network();
    let (source, destination, asset) = (network.base.chain_id, network.rollups[3].chain_id, network.assets[2].address);
    let (client, deposit) = (
        Client::new(network).unwrap(),
        SendRequest { source, destination, recipient, asset, amount: 10_000, ..Default::default() },
    );
    // The ledger is idle, and has issued the asset before `change submit` returned.
    assert_eq!(client.get_balance(source, asset, wallet.address()).await.unwrap(), 10_000);
    wait_until(async || client.quote_message(wallet.address(), &deposit).await).await;
    execute_payment(&client, &wallet, &deposit).await;
    assert_eq!(client.get_balance(destination, asset, recipient).await.unwrap(), 10_000);
}

async fn replace_keys(deployment: &mut Deployment) {
    deployment.add_host("epsilon", &["verifier-3", "sequencer-3"]);
    deployment.generate_keys("epsilon").await;
    deployment.restart_hosts(&["epsilon"]).await;
    let keys = &deployment.public_keys;
    let operations = deployment.topology.list_host_nodes("epsilon").unwrap().into_iter().map(|node| {
        let old = keys[&format!("{}-1", node.role)];
        format!(
            "replace-{} --old {old} --new {}@{}",
            node.role,
            keys[node.name],
            node.format_public_address(Port::Peer)
        )
    });
    deployment.apply_change(&Vec::from_iter(operations)).await;
    deployment
        .wait_for_registry(|registry| {
            registry.chains[1..].iter().all(|chain| chain.verifiers.contains(&keys["verifier-3"]))
        })
        .await;
    deployment.topology.hosts[2].nodes.retain(|name, _| name == "base-2" || name == "storage-2");
    deployment.restart_hosts(&["gamma"]).await;
}

/// Moves the busiest rollup's operator and one of its verifiers. Only their keys go to the new host.
async fn move_nodes(deployment: &mut Deployment) {
    std::fs::create_dir_all(deployment.workspace.get_path("zeta/keys")).unwrap();
    for (host_index, name) in ["operator-0", "verifier-0"].into_iter().enumerate() {
        deployment.topology.hosts[host_index].nodes.remove(name).unwrap();
        deployment.restart_hosts(&[GENESIS_HOSTS[host_index]]).await;
        let [old_path, new_path] = [GENESIS_HOSTS[host_index], "zeta"]
            .map(|host| deployment.workspace.get_path(&format!("{host}/keys/{name}")));
        std::fs::rename(old_path, new_path).unwrap();
    }
    deployment.add_host("zeta", &["operator-0", "verifier-0"]);
    let nodes = deployment.topology.list_host_nodes("zeta").unwrap().into_iter();
    let operations = nodes.map(|node| {
        format!("move-node {}@{}", deployment.public_keys[node.name], node.format_public_address(Port::Peer))
    });
    deployment.apply_change(&Vec::from_iter(operations)).await;
    deployment.restart_hosts(&["zeta"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn network_changes_and_restarts_under_load() {
    let mut deployment = Deployment::start(true, |_| {}).await;
    let load = Load::start(&deployment.read_network());
    add_rollup_and_asset(&deployment).await;
    replace_keys(&mut deployment).await;
    load.wait_for_progress().await;
    move_nodes(&mut deployment).await;
    load.wait_for_progress().await;
    load.finish().await;

    // The load goes on with the moved endpoints. Its wallets have no funds on the added rollup.
    deployment.workspace.run_command("registry --network network.json --update").await;
    let mut network = deployment.read_network();
    network.rollups.pop();
    let load = Load::start(&network);
    for host in deployment.topology.hosts.clone() {
        assert!(deployment.daemons.remove(&host.name).unwrap().terminate().success());
        load.wait_for_progress().await;
        deployment.restart_hosts(&[&host.name]).await;
    }
    load.finish().await;
    deployment.workspace.run_command("audit --network network.json").await;
}

/// Moves validator `index` to a new host and key, and stops the old one. `signers` are the key files of f+1 validators.
async fn replace_validator(deployment: &mut Deployment, index: usize, signers: &[String]) {
    let (old, new, host) = (format!("base-{index}"), format!("base-{}", index + 4), format!("new-{index}"));
    deployment.add_host(&host, &[&new]);
    deployment.generate_keys(&host).await;
    deployment.start_hosts(&[&host]);
    deployment.wait_for_unreadiness(&new, "is not a validator").await;

    let address = deployment.topology.list_host_nodes(&host).unwrap()[0].format_public_address(Port::Peer);
    let [old_key, new_key] = [&old, &new].map(|name| deployment.public_keys[name]);
    let workspace = &deployment.workspace;
    workspace.run_command(&format!("change replace-validator --old {old_key} --new {new_key}@{address}")).await;
    for key in ["governor-0.key", "governor-1.key", &format!("{host}/keys/{new}/node.key")] {
        workspace.run_command(&format!("change sign --key {key}")).await;
    }
    for key in signers {
        workspace.assert_failure("change submit", "expected 2").await;
        workspace.run_command(&format!("change sign --key {key}")).await;
    }
    workspace.run_command("change submit").await;
    std::fs::remove_file(workspace.get_path("change.json")).unwrap();
    let is_replaced =
        |registry: &Registry| registry.rules.membership.pending.is_empty() && registry.validators().contains(&new_key);
    deployment.wait_for_registry(is_replaced).await;
    deployment.wait_for_unreadiness(&old, "was removed from the validators").await;

    workspace.run_command("registry --network network.json --update").await;
    deployment.topology.hosts[index].nodes.remove(&old);
    deployment.restart_hosts(&[GENESIS_HOSTS[index]]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_validator_is_replaced_under_load() {
    // The validators hold the batches, so each replacement also changes the storage group.
    let mut deployment = Deployment::start(false, |_| {}).await;
    std::fs::copy(deployment.workspace.get_path("network.json"), deployment.workspace.get_path("first.json")).unwrap();
    let mut key_files =
        Vec::from_iter((0..4).map(|index| format!("{}/keys/base-{index}/node.key", GENESIS_HOSTS[index])));
    for indexes in [[0, 1], [2, 3]] {
        // The ledger's endpoints move with the validators.
        let load = Load::start(&deployment.read_network());
        for index in indexes {
            replace_validator(&mut deployment, index, &key_files[..2]).await;
            key_files[index] = format!("new-{index}/keys/base-{}/node.key", index + 4);
            load.wait_for_progress().await;
        }
        load.finish().await;
    }

    // One new validator loses everything but its key, and the log then needs it.
    let load = Load::start(&deployment.read_network());
    deployment.daemons.remove("new-0");
    let key = std::fs::read(deployment.workspace.get_path(&key_files[0])).unwrap();
    std::fs::remove_dir_all(deployment.workspace.get_path("new-0")).unwrap();
    deployment.generate_keys("new-0").await;
    std::fs::write(deployment.workspace.get_path(&key_files[0]), key).unwrap();
    deployment.generate_keys("new-0").await;
    deployment.restart_hosts(&["new-0"]).await;
    deployment.daemons.remove("new-1");
    load.wait_for_progress().await;
    load.finish().await;
    // This file names no running validator.
    deployment.workspace.run_command("audit --network first.json").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validators_hand_the_batches_to_storage_nodes_under_load() {
    // A group's changes are two certificate lifetimes apart.
    let mut deployment = Deployment::start(false, |genesis| genesis.parameters.certificate_lifetime = 100).await;
    let load = Load::start(&deployment.read_network());
    let names = ["storage-0", "storage-1", "storage-2", "storage-3"];
    deployment.add_host("epsilon", &names);
    deployment.generate_keys("epsilon").await;
    deployment.start_hosts(&["epsilon"]);
    let target = names.map(|name| deployment.public_keys[name]);
    let nodes = deployment.topology.list_host_nodes("epsilon").unwrap().into_iter().zip(target);
    let arguments =
        Vec::from_iter(nodes.map(|(node, key)| format!("{key}@{}", node.format_public_address(Port::Peer))));
    let (workspace, command) = (&deployment.workspace, format!("change move-storage {}", arguments.join(" ")));
    loop {
        let output = workspace.run_command(&command).await;
        let signed = workspace.run_command("change sign --key governor-0.key").await;
        let added = names.iter().zip(target).filter(|(_, key)| signed.contains(&format!("The added key {key} must")));
        let key_files = ["governor-1.key", "alpha/keys/base-0/node.key", "beta/keys/base-1/node.key"].map(String::from);
        for key in added.map(|(name, _)| format!("epsilon/keys/{name}/node.key")).chain(key_files) {
            workspace.run_command(&format!("change sign --key {key}")).await;
        }
        workspace.run_command("change submit").await;
        std::fs::remove_file(workspace.get_path("change.json")).unwrap();
        deployment.wait_for_registry(|registry| registry.rules.membership.pending.is_empty()).await;
        workspace.run_command("registry --network network.json --update").await;
        if output.contains("\n0 more changes") {
            break;
        }
    }
    deployment.wait_for_registry(|registry| registry.storage_groups == [target]).await;
    workspace.assert_failure(&command, "has these nodes already").await;
    load.wait_for_progress().await;
    load.finish().await;
    // It reads every batch since the genesis, and asks only the current group.
    workspace.run_command("audit --network network.json").await;
}

/// Runs `interlane plan` on the first rows of the five-region layout, and returns the topology.
async fn plan_five_regions(workspace: &Workspace, host_count: usize, rollup_count: usize) -> Topology {
    let copy_file = |source: &str, name: &str, row_count: usize| {
        let text = std::fs::read_to_string(Path::new(DEPLOY_DIRECTORY).join(source)).unwrap();
        std::fs::write(workspace.get_path(name), String::from_iter(text.split_inclusive('\n').take(row_count)))
            .unwrap();
    };
    copy_file("layouts/five-regions/hosts.csv", "hosts.csv", host_count + 1);
    copy_file("layouts/five-regions/round-trips.csv", "round-trips.csv", usize::MAX);
    copy_file("topology.toml", "template.toml", usize::MAX);
    copy_file("balances.csv", "balances.csv", usize::MAX);
    copy_file("layouts/rollups.csv", "rollups.csv", rollup_count + 1);
    // A lower load keeps a small network within one reservation of ports.
    let text = std::fs::read_to_string(workspace.get_path("rollups.csv")).unwrap();
    std::fs::write(workspace.get_path("rollups.csv"), text.replace(",60000,", &format!(",{},", 1500 * host_count)))
        .unwrap();
    let command = "plan --hosts hosts.csv --rollups rollups.csv --round-trips round-trips.csv --template template.toml \
                   --output planned.toml";
    assert!(workspace.run_command(command).await.contains("Every group keeps its quorum"));
    workspace.assert_failure(command, "planned.toml exists").await;
    Topology::read(&workspace.get_path("planned.toml")).unwrap()
}

#[tokio::test]
async fn the_plan_of_forty_members_gives_a_production_genesis() {
    let (workspace, mut key_files) = (Workspace::new().await, String::new());
    for Host { name, .. } in plan_five_regions(&workspace, 40, 40).await.hosts {
        let keys =
            workspace.run_command(&format!("keygen --topology planned.toml --host {name} --data-dir keys")).await;
        std::fs::write(workspace.get_path(&format!("{name}.json")), keys).unwrap();
        key_files += &format!(" {name}.json");
    }
    let command = format!("genesis --topology planned.toml --output-dir . --load 60000 --public-keys {key_files}");
    let output = workspace.run_command(&command).await;
    assert!(output.contains("at 60000 tx/s") && output.contains("TB more each year"), "{output}");
    let registry = NetworkFile::read(&workspace.get_path("network.json")).unwrap().genesis.registry;
    assert_eq!((registry.validators().len(), registry.chains.len()), (40, 41));
    assert!(registry.storage_groups.iter().flatten().all(|node| !registry.validators().contains(node)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_planned_network_pays_without_its_central_region() {
    let workspace = Workspace::new().await;
    let topology = plan_five_regions(&workspace, 7, 3).await;
    let mut deployment = Deployment::start_topology(workspace, topology, |_| {}).await;
    let load = Load::start(&deployment.read_network());
    load.wait_for_progress().await;
    // It has two of seven validators and storage nodes, the leader and a verifier of every rollup.
    for host in deployment.topology.hosts.iter().filter(|host| host.zone() == "us-east") {
        assert!(deployment.daemons.remove(&host.name).unwrap().terminate().success());
    }
    assert_eq!(deployment.daemons.len(), 5);
    load.wait_for_progress().await;
    load.finish().await;
    deployment.workspace.run_command("audit --network network.json").await;
}
